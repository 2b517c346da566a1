# Dividing the site's crate

## The problem

One crate held the gateway, the worker and the importer, in 23,700 lines. The generic fit was compiled inside it, could reach all of the gateway's state, and was rebuilt for any edit to a job.

## What was chosen

| crate | why it ends there |
|---|---|
| `importer` | A gateway maintains a shared store, and a worker its own shard, so the importer lies below both. Imputation fills the same store. |
| `worker` | It owns its messages, so the pool depends on the worker, and never the reverse. |
| `fitting` | It has the pool, the rounds, the saved rounds and the rows' memory, and decides nothing about what may be fitted. |

The rounds know the gateway only as a `JobLink`, which replies, reserves memory and says whether the job may still upload. `ScanGroup::fit` takes its secure sum as a trait object and returns a boxed future, so the fit is compiled once.
That costs two allocations for each round, and none for a row. No message changed. We did not time the build.

## Not chosen

- **A fit that takes the concrete rounds.** Polygenic planning fits rows through a generic sum, and each of its callers would have had to change.
- **Moving the whole batch job.** It checks plans, consent and withdrawals, which are the gateway's to decide.
- **A crate for the helpers that keep long work off the runtime.** They exist to protect the links' heartbeats, so they went to `transport`.
