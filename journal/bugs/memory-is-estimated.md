# Workers and gateways exceeded their limits of memory

**Status.** Fixed.

**Found by.** An outside test of the limits of size.

**How it showed.** With `memory_mb = 400`, a worker took up to 765 MB where half of a site's people lacked most variants, and 1,106 MB for one model with 500 batches. A worker of 4 GB took 5.9 GB for a covariate with 100 levels at a million people.
With `scratch` on a tmpfs and a limit of 200 MB, a worker and its file held 420 MB. A fit with 60 new scores took a gateway from 64 to 734 MB, with `peer_memory_mb = 100`.

**Cause.** The budgets were estimates beside the allocations. The list of missing calls was in none of them, one model was always admitted, a temporary file counted as disk, and all new scores were computed at once.
Freed memory also stayed resident, above all with the dozens of idle threads that a gateway kept.

**Fix.** A worker has [one budget](../worker-memory.md). The allocator counts what exists, and each read, run and query reserves what it will add. It then evicts caches, waits, or runs in pieces. A file in memory counts too.
A model that some worker cannot fit alone fails before its null fit, and the reason names `memory_mb`. If such a worker joins later, the site declines the scan's jobs in the same words.
At a gateway, scores wait for a quarter of `peer_memory_mb`, and their remembered counts take an eighth. Every node ends an idle thread after half a second.
[Work on the site's own files](file-work-reserves-no-memory.md) is still open.

**Cost.** Some wide models that ran beyond the setting now fail until it is raised, and a worker needs about 80 MB for any scan. A refusal tells analysts that the model exceeds that site's memory, without a number.
Counting and reserving take about 0.3% of a small site's worker, and 0.5% of a gateway. Near its limit a worker returns freed memory at once, which costs page faults.

**Test.** `tests/e2e/test_worker_memory.py`, `test_new_scores_are_computed_a_few_at_a_time`, `a_file_in_memory_counts_against_the_budget_until_it_is_gone`, and the tests in `memory_budget.rs`.
They read the allocator's count. No test shows the two rules on freed memory, since only resident memory would.
