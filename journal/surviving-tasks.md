# Tasks that outlast their epoch

How does a site avoid repeating its work when another site restarts?

## The problem

[Saved rounds](saved-rounds.md) spare the network, but every site computed a job again from its start. With a million people at one site,
that replay [outlasted the epoch](bugs/restarts-stall-null-fits.md), and so did [a freeze's](bugs/restarts-fail-freeze.md).

## Options

| option | outcome |
|---|---|
| Only retry the freeze, and run fewer null fits | Not tried alone. One replay at the largest site can outlast any epoch. |
| Save each job's state on disk | Every kind of job would need a format, and the state has participants' values. |
| **Keep the task, and give it new keys** | Chosen. It sits inside the rounds, so no job changes. |
| **Save the freeze's long steps as well** | Chosen. With kept tasks alone, a freeze of 26 s on an overloaded machine was resumed 62 times in 346 s and did not end: the site that had just restarted needed the whole epoch to measure linkage again. With the steps it took 23 s and four restarts. |
| Save each upload's plaintext, and send it while the replay runs | Not tried. A job would then advance however often sites restart. It needs a second task for each job, and puts one site's sums on its disk. |

## Decisions

- **A kept task sends what a replay would send.** It opens the same file, compares the same digest of its inputs, and ties its masks to the same
  transcript. So sites that replay and sites that do not can share a round, and an edit or a withdrawal ends both alike.
- **It also compares the file's transcripts with its own.** Another attempt under the same first id could have replaced the file.
- **It runs its last round again.** A site that restarts has saved one round less than the others have had. If that round's total differs, the job starts afresh.
- **Keys are dropped at the task's next round,** before which it cannot use them.
- **A task stays after it has signed,** and a site that has signed may leave. Both have stored the job's result, so a replay's early rounds would differ.
- **A suspended task gives up the history** as soon as another job waits for it, and its memory after two minutes.
- **Batches are not kept.** Other batches wait for their memory, and the pool keeps their sums and models.

## Measured

One scan took 6.5 s of virtual time without restarts. These are its times with one site after another restarting, at six phases of the restarts.

| seconds between restarts | 0.8 | 1.0 | 1.2 | 1.4 | 1.5 | 2.0 |
|---|---|---|---|---|---|---|
| fastest | 13.7 | 9.7 | 9.9 | 9.3 | 7.9 | 7.3 |
| slowest | 15.8 | 14.4 | 10.9 | 12.9 | 9.3 | 8.1 |

Before, it took [9 to 22 s](bugs/restarts-delay-admission-by-chance.md) at 1.5 s. In 13 of the 36 runs, some job still started afresh. We did not trace which.

A gateway with 450,000 people needed 2.0 CPU seconds after its own restart to reach a null fit's fifth round, and 3.6 to reach the last but one.
An epoch that is shorter than this gains nothing, which is the design's limit.
