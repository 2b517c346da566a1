# Saved rounds

How does a job outlast its epoch, without a mask or a key on any disk?

## The problem

A restart of any site ends the epoch, and every unfinished job used to start again from its first round. An admission takes
32 to 80 rounds. So at 100 sites and 80 ms, with some site restarting every 3 s, no scan ever published a row
([the bug](bugs/jobs-outlast-epochs.md)).

## Options

| option | why not |
|---|---|
| Divide jobs under churn, as [the unreleased work](../experiments/unreleased-work/README.md) did | A new scheduler, which still left 20 rows at 100 sites and 5 s. A null fit cannot be divided. |
| Keep the epoch's keys on disk | An old disk would bring a mask back. |
| Recover a lost site's masks (Bonawitz et al.) | The total would then be over fewer sites, which is a differencing attack. |
| Save each job's state | Every job would need a stored format. |
| **Save the totals, and run the job again on them** | Chosen. It sits inside `RemoteSum::sum`, and no job changes. Its price is that a job repeats its computing. |

[The module](../crates/fitting/src/saved_rounds.rs) has the rules.

## Decisions

- **One writer, by replacing the file.** The prototype cut the file and appended to it. Two live attempts then mixed their
  records. `two_attempts_that_share_a_file_show_one_sites_number_of_cases` does that to real gateways, and gets one site's exact number
  of cases from the null fit's deviations. A table of writers would have had to span coordinators, and two gateways on one disk. Instead each attempt
  unlinks the file and writes the replayed records to a new one, so an older attempt writes to a file without a name.
- **Inputs are compared by size and change time.** Hashing them would read every file of offsets for each plan, which is quadratic in the
  traits. A needless refusal only costs time, and a missed edit still meets the comparison of plaintexts. A batch needs neither, since its plan pins its inputs.
- **The site set is in the chain's origin.** The design did not ask for that. Without it, a plan's rounds on all sites could be resumed on one
  group, whose sums at the pooled mean no fresh job opens.
- **Nothing is signed before a live round,** even by a job that ends early in its replay.
- **A job on the history waits 5 s for the lock while it replays,** and then asks to start afresh. Replayed rounds do not order the
  sites' locks. Refusing at once would lose to the job's own last attempt, which lets go a moment later.
- **A full budget stops the saving, and not the link.** Counting the files as memory would have ended links that work today.
- **`End` deletes the file, and `Suspend` keeps it.** A site cannot tell by itself that a job is over, since another site's signature may be lost.
- **Narrow fields are replayed round by round.** [Their widths](narrow-fields.md) are learnt within one sum, from its own totals, so a replay finds the same ones.

## What does not resume

A list of traits sums heartbeats, and quality control asks which sites still hold the scan's digest in memory. A job on the history has also
changed its own input once it has stored a record. Their plaintexts then differ, and they start afresh.

## Measured

`bench/restarts.py` ran four scans of 2,000 variants with 80 ms of round trip, on a quiet AMD EPYC with 32 cores and AVX2. Each figure is one run.

| sites, and time between restarts | commit | calm | with restarts | rows |
|---|---|---|---|---|
| 100, 3 s | `e75d93ed` | 7,988 of 8,000 rows in 45 s | none in 45 s | |
| 100, 3 s | `b484ca66` | 18.4 s | 28.7 s | both runs agree, and no refitted row is wrong |
| 250, 10 s | `b484ca66` | 41.4 s | 59.5 s | all published, but our time limit cut their check short |

The benchmark first reported withheld rows as wrong at 20 sites, because it had not told the oracle the privacy groups.
