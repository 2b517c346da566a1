# What admitting and planning thirty scans costs a gateway

## The problem

A week's 30 scans over 50 variants took the largest gateway (212,000 of 620,000 people) far beyond its limit of 2 GB, although
there was almost nothing to scan. Each null fit held three or four copies of its columns while it waited for a total, and all thirty
wait at once. The fits also ran on many threads, each with an allocator arena of its own that kept what had been freed in it.

## What was tried

Each figure is from one run of 14 sites under the `standard` policy, on one 32-core machine with a load average of 200 to 260. A
second week followed on the same cluster. CPU is the sum over all gateways, and includes building the models and the one batch.

| | peak of the largest gateway, two weeks | CPU, two weeks | resident when idle |
|---|---|---|---|
| before | 4,563 and 5,597 MB | 158 and 150 s | 3,607 MB |
| step 1 | 2,262 MB (one week) | 91 s | not measured |
| steps 1 and 2 | 1,631 and 1,744 MB | 74 and 81 s | 350 MB |

**Step 1** removed copies and repeated work.

- The intercept is no longer stored as a categorical covariate, so residualising on it is one inner product and one subtraction.
- The loss takes one logarithm for each 256 people instead of one for each person.
- The fit's last rounds and the shared-covariate test each built a whole `SiteModel`. They now share one `NullColumns`.
- At most four fits compute at once. A fit that waits for a total holds no permit, so sites that start in different orders cannot deadlock.
- The gateway has four arenas, and returns their free pages every five seconds.

**Step 2** keeps no copy of the design while a fit waits. Each round computes the shared columns again from the scan's own, which
replaces a copy that the round made anyway. The phenotype table also caches its columns in the samples' order: comparing the list of
sample ids for each column read had been 12% of the profile, and reordering the columns 7%.

The rounds and what they pool are unchanged. In the first week's rows, every status was the same as before, and BETA and SE
differed by at most 1e-7 as printed.

With 80 ms round trips and a load average near 100, `bench/admission.py` admitted and planned the thirty in 17.0 s under `standard`
and 16.8 s under `strict` (one run each, empty history). The busiest gateway used 23 and 24 core-seconds, against 31 to 41 before.

Four arenas do not measurably slow the batches. On 20,000 people and 3,000 variants, two weeks took the gateways 44 and 48 s,
against 44 and 45 s without the limit.

## What was not chosen

- Running only eight plans at a time would bound the memory too, but the rounds would then grow with the number of scans.
- Mapping every column separately (`MALLOC_MMAP_THRESHOLD_`) returns all memory at once, but doubled the CPU in page faults.

## What is left

Release 0.1.0 needs 47 s and 1.3 GB for the same scans. The profile is now flat: Gram matrices, copying and the history's digests
take 7 to 8% each. The gateways in the timed runs were not confined to two cores. On two, the largest needs at least 12 s
for its CPU alone, so the limit of 20 s remains to be shown there.
