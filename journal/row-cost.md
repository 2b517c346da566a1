# What a row costs a gateway

**The problem.** At full size the shared pass left each gateway 19 µs a row, 9 more in the network, and 2.4 to 2.9 GB. Two cores then carried 45,000 rows a
second, and the week needs 110,000. Its workers sent it 1.3 KB for each row. The profile was flat: a third in the allocator and page faults, a quarter in the series.

These are single runs of `bench/row_cost.py` at 4 sites and 20,000 people, on a machine with seven times as many threads as cores.

| change | µs a row | outcome |
|---|---|---|
| before | 13.8 | |
| one batch computes for each core; a job wakes once for a read; sums are cached without serialising them; glibc maps less | 14.0 | no gain here, where every process waits for a core anyway |
| and glibc's free pages are kept while the gateway is busy | 12.4 | replaced by the next |
| mimalloc, packed expansions and buffered reads under TLS, together | 10.3 | kept; peak memory rose from 420 to 557 MB, and the coordinator's from 55 to 124 |
| huge pages off at the gateway | 9.4, against 8.7 beside it | kept; 566 MB against 818, and an idle node 12 against 60 |
| expansions stay packed while a batch waits | 9.7, against 10.8 beside it | kept; the peak did not move in a window of 18 jobs |

On an idle AVX2 machine at 14 sites, 28,000 people and 12,000 variants, three runs took 10.3, 10.5 and 14.3 µs, against 16.8, 17.1 and 18.2 at `8e607596`.
That is 0.61 of it, and the target was a third. What is left is the series (a quarter), packing and masks (a fifth), and system calls for each round.

**A wrong guess.** The first profile had only eleven jobs, all in flight at once. It showed first touches of memory, and not the steady state.

**mimalloc** was [dropped twice](shared-pass.md), when the allocator was 6% of a profile that workers led.

**Packed expansions** have one rule: each number travels as its leading bytes. Float32 would have needed a case for each range. A job unpacks them only while it computes, so
the cache for restarts shares their bytes, and a worker cannot make the gateway allocate more than the task asked for.

**The window** counts a row as at least 140 bytes. Narrow fields had made uploads so small that its limit on bytes no longer bounded memory.

## Many sites and many variants

At 250 sites `bench/many_sites.py` gave the coordinator 385, 402 and 431 µs a row, against 1,167, 1,289 and 1,289 at `e75d93ed`, start included. That is 0.31, and the
target was a fifth. At 100 sites half of what is left is sending and receiving each round's messages, so only fewer rounds would help much.

With 3 million variants `bench/many_variants.py` gave gateways 249 to 313 MB, against about 300 at `e75d93ed`, and an export 639 MB against 560. A sorted list is no
longer copied, which hardly showed. Both would be far above 2 GB at 50 million. An export needs a table on disk, since it holds the list and 48 bytes for each row.

**A second attempt at 250 sites** gave 320, 335 and 388 µs a row, against 960, 1,014 and 1,050 at `e75d93ed`, in alternating runs on an idle AMD EPYC of 32 cores. That is 0.33,
so a fifth is still missed. The only change for it was that a site's task no longer polls its rare duties for every message, and no gain showed. At 100 sites the profile is flat: the
kernel 37%, tasks and links 16%, TLS 9%, the coordinator's own code 9%, signatures 6% and adding 5%. Fewer and larger jobs at many sites, or delaying writes to join them, were not tried.

**With their own PCs,** eight scans of 5,000 variants at 100 sites took 61 bytes a row and site, plans included, where the target was 40.
The outlier check holds such small sites' PCs, so the bench runs under the policy `none`. `--groups 4` gave 61 too, probably because that policy tests no shares, so the target of 100 for four groups is not shown.
At 60 sites and 3,000 variants, with one site restarting every 5 s, they took 73. No refitted row was wrong. These are single runs on an overloaded machine, which could not hold 250 sites.

## Where a gateway's memory went

At full size a gateway's peak crept from 3 to 5.1 GB. We expected a leak of 8 bytes a row. There is none: over 14 million rows of 1,200 people, the resident size stayed between 400 and 475 MB.
But a counting allocator showed only 70 MB in use, and 9 MB at the end, when 450 were still resident. The process had 47 to 70 threads. Each `block_in_place` hands the runtime's work to another thread of the blocking
pool, so batches passed through all of them, and mimalloc keeps free pages for each thread. Batches now have a runtime of their own, which also replaced their semaphore.

| single runs | peak, MB |
|---|---|
| 1,200 people and a window of 16 jobs, before and after that change alone | 410 to 480, and 250 to 320 |
| 12,000 people, 2.9 million rows and a window of about 108 jobs, at `cb68241b` and with all changes below | 2,920 to 2,960, and 1,380 to 1,500 |

That this also explains the creep at full size is an inference. A shorter delay before mimalloc returns pages saved nothing, and cost 8% more CPU.

The largest site had a second peak of 1.9 GB without a full window. Its quality control loaded many scans' columns at once, and a digest encoded each of them whole. Both are changed, and that peak was not measured again.

## Fewer bytes and fewer copies

These are single runs on a busy Zen 5, where the same program varied by a tenth.

| change | gain |
|---|---|
| Γ's later terms travel as integers, in units of the root of Σ w h². Its constant is sent once for a task. Own columns' tangents and the points of second reads are cut short, since they only say where to read. | a first read from 350 to 228 bytes a row; all of a site's traffic from 756 to 555 |
| Eight rows at a time are unpacked into lanes, and a point is computed only for a row that is read again. | no CPU at first, and a fifth of the memory. Most of the time had been cache misses, which only moved. |
| Rows of one reply are read together, a waiting sum keeps 21 bytes a field instead of 37, and batches have their own threads. | a gateway from 10.4 to 8.3 µs a row |
| The scans' fields are merged without a copy, and a block's cache lines are touched before they are read. | with shared PCs, from 20.8 to 19.1 µs |
| The carrier filter bounds a rare variant's sum of squares with the first prefix's factor, and factors by columns otherwise. | counts from 0.81 to 0.51 µs a row at 4,500 people |
| [Vectors without allocation in the second read, a few tasks at a time, and wider small products](../experiments/row-cost/inline-vectors.patch) | 1%: copying took what allocating had |
| A row without missing calls gets no sums for them, rows are made one at a time, and small products work in place. The packer is vectorised: its closure had gone through a shim that was not inlined. | the smallest site's kernels from 4.7 to 4.4 µs a row, with the same bits |

**A wrong guess.** The 1.3 KB a row were from before expansions were packed. A small site's worker sent 470 bytes, so eliminating columns there could not save much, and the gateway needs the vectors for the next point anyway.

**The smallest site.** Replayed alone, with the best of many turns, its kernels took 5.2 µs a row: 0.8 for counts, 2.2 for first reads, 1.6 for second reads, 0.4 for Newton-Raphson and 0.2 for packing. Its process took 11.5 among 28 others.
About an eighth of that was the link and the runtime, and a tenth was done once for each scan. No function had more than a tenth, so we put the rest down to shared cores and cold caches.

Over half of what is left is in vector loops, and second reads with Newton-Raphson take 47%. So only fewer such reads, or a second core, would bring that worker to the week's rate.

**Small cohorts** have no such gain at the gateways. Without site intercepts, a quarter of a gateway's time is waking threads for rounds and requests, and a sixth is the narrow sums.

**A gateway's roofline** is about 1.5 µs a row with own PCs, by estimate: 0.3 to receive and decrypt 550 bytes, 0.4 for four passes over a kilobyte of state in memory, 0.2 for the series, 0.25 for masks, tags and hashes of
27 fields, 0.15 for the p-value and the published digits, and 0.2 for the rounds' system calls. In the profile the series has 30%, the sums 12%, the link 8%, other waking of threads 10% and the allocator 7%.
Signatures, saved rounds and keepers have 1 to 2% each.

## Under the default policy, after the gate's shares

The gate's shares and votes had brought a gateway to 20 µs a row. This profile is of `c44578dc`, at 14 sites, 62,000 people and 20,480 variants, with the week's scans and own PCs. The mean gateway took 13.0 to 14.6 µs there, on a busy Zen 5.

| part | share |
|---|---|
| the series, of which unpacking the workers' replies four times is half | 18% |
| narrow sums, masks, tags and saved rounds | 16% |
| links, with TLS | 8% |
| Newton-Raphson, which so few people need more often | 8% |
| the task that assigns work | 6% |
| decoding the workers' replies | 4% |
| the audit log, and the look at the withdrawal list before each upload | 3% |

Only two things are passed by every row in turn. The task that assigns work takes 0.8 µs a row, which is a sixth of a core at 200,000 rows a second. The link to the coordinator takes less. So neither binds.

### Fields

`cargo run --release -p cofit-masking --example fields` gives a field's cost at one of 14 sites. These are three alternating runs on a busy machine, with the C library's allocator, and include the example's own checks.

| ns a field | before | after |
|---|---|---|
| votes | 59, 86, 58 | 37, 37, 34 |
| a series' terms | 54, 61, 51 | 47, 48, 42 |
| the two in turn | 52, 56, 49 | 57, 60, 52 |
| adding a series at the coordinator | 4.9, 6.4, 4.8 | 3.8, 3.8, 2.7 |

Four changes gave that together, and none changes a byte. Forecasts are pushed into the arrays that the sum uses, and proved ranges are kept as runs. A round is saved from the limbs in which its total came, and not packed again.
The checksum's coefficients are computed in vectors. And packed limbs are added without a chain of carries. Runs cost more where the sorts alternate, which only rare rows' messages do.

A field's floor is about 10 ns by estimate, and the two tags take 7 today. They are 64 sums over random halves, since a tag in a ring of 2^w catches a flipped top bit only half of the time.
Masked vector additions would be quicker only for fields of up to 32 bits, which the checksums exceed, and would gain a hundredth of a gateway's time. Not built.

### A large sum's three rounds

Sending the wrapped blocks with the next step would save two of a job's rounds. At 0.7 ms each and 61,000 rows a job, that is 0.02 µs a row, by estimate. And a row whose totals came a step late would fall out of step with its scan,
since the next step's fields depend on them. Not built.

### Memory

A row that waits for its aim's total takes about 1,160 bytes, by its types' sizes: 504 for its fit, 144 for what it has sent, 300 for its task and packed reply, 150 for its fields, and the rest for its counts and path.
The units of its fields are now computed again when the total arrives, and columns without weightless people share their zeros. That saves 128 bytes. The window's number of rows still decides a gateway's memory.

### What is left

With the shorter gate, the thinner series and all of the above, that cohort's mean gateway takes 11.6 to 11.7 µs, with every job in flight at once. So the target of 8 is missed.
At full size `cac5418c`, which lacks the last changes, took 12 µs and 2.3 GB, against 10 µs and 1.95 GB at `c44578dc`. The slow site's gateway fell from 24 to 15 µs, and its scheduler left the top of the profile.

The series is now a third of a gateway at full size, and a fifth here. We guessed that it waits for memory, since a row leaves the caches between rounds. But [prefetching the next block](../experiments/row-cost/prefetch.patch)
took it only from 2.56 to 2.65 µs down to 2.43 to 2.50, at two gateways in two runs each, and the whole did not move. It was not kept, and not tried at full size, where four times as many rows are in flight.
Nothing else has over 5% by itself. The next step would be to keep the fits in lanes between rounds, and to unpack a reply once: each round now gathers eight fits of 456 bytes and unpacks their replies twice.

## On Zen 5, at full size

At `79573d56` and 84,000 rows a second, a gateway took 9.1 µs a row, and the largest 12. They used a quarter and a third of their cores, so they do not set the week. The profile below is of 14 sites, 620,000 people
and 8,192 variants on one busy Xeon, with line tables and call stacks. A seventh of it is done once for each scan.

| part | share |
|---|---|
| unpacking the workers' replies, four times for a binary row | 10% |
| the rest of the series | 14% |
| narrow sums, masks and tags | 10% |
| links and waking threads | 13% |
| the audit log, saved rounds and the look at the withdrawal list | 4% |
| the gate | 7% |
| decoding replies, the scheduler and its cache | 7% |
| Newton-Raphson | 3% |
| p-values and published digits | 3% |

| change | gain, by its share of the profile |
|---|---|
| Long runs of proved fields travel several to a value, in the same bits. Votes and counts are two fifths of a row's fields. | the tags from 1.65% to 1.2% |
| [A chunk's fits in the order of their frequency](../experiments/row-cost/by-frequency.patch), so that a block of eight has one kind of record | unpacking from 9.1% to 7.7%, but the sort took half of that back and uploads grew by 0.2 bytes. Not kept: what remains is cache misses. |

A row also drops its forecasts once its series is sent, which is about 140 bytes by the sizes of the types.

**The whole did not move.** The week ran three times each at `79573d56` and `23934da6`, in turn on a quiet EPYC with AVX2, with 620,000 people and 12,288 variants. That was before the forecasts were dropped.
Gateways took 13.5, 11.6 and 11.3 µs a row before, and 11.3, 12.3 and 11.4 after. Uploads went from 30.0 to 30.2 bytes, and the largest gateway's peak from 1.54 to 1.60 GB up to 1.57 to 1.63.
At full size `9424d0bf` peaked at 2.4 GB, and at 2.9 at the largest site. So the targets of 8 µs and 2 GB are both missed.

### Returning memory sooner

Ten scans of 230,000 rows in all ran with different settings of the allocator, on a very busy machine. The largest site has 212,000 people. Each run reused the admissions and null fits of an earlier one.

| freed memory is returned | runs | largest gateway's peak in planning, MB | in the rows | its µs a row | the mean gateway's |
|---|---|---|---|---|---|
| after 4 s, in whole huge pages, as now | 3 | 1,140 to 1,250 | 980 to 1,130 | 14.3 to 15.5 | 9.4 to 10.0 |
| after 4 s, in small pages | 5 | 1,160 to 1,240 | 880 to 1,050 | 15.8 to 16.8 | 10.0 to 11.1 |
| that, after 1 s or 0.2 s | 2 | 1,180 to 1,210 | 900 to 940 | 15.6 to 15.8 | 10.0 to 10.2 |
| in small pages, and at once from 1 MiB | 1 | 990 | 770 | 18.6 | 10.3 |
| always at once (`MIMALLOC_PURGE_DELAY=0`) | 2 | 920 to 950 | 640 to 670 | 20.0 to 20.1 | 11.6 to 11.7 |

None was kept. A third of the peak is free memory, but returning it costs that gateway a third more CPU. An operator who is short of memory can set that variable.

Small pages at first seemed to save a third for nothing. But their baseline, of 1,840 and 1,310 MB, was an earlier run that did not repeat. It was probably the one that made the null fits.
The allocator also reads a size without a unit as bytes, which spoiled two controls. They are counted as what they were.
