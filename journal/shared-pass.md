# Scheduling: the shared pass and its window

## Sharing the reading

Scans that run together should read and decode each chunk once. One job for several scans would do
it, but then one scan's refusal, lost site or hard variant would be everybody's. So jobs stay apart,
and meet at the gateway: the coordinator starts the same batch for all of an analyst's scans at the
same moment, and the gateway puts whatever tasks are queued for a chunk into one order. An idle worker
would take the first task before the others arrive, so with several scans a chunk lingers for 4 ms.

Sites admit scans one at a time, so scans submitted together are ready one after another, and on a
small freeze the first would be done before the second began. A pass therefore does not set out while
another of that analyst's scans is being admitted. Once under way it waits for nobody: a newcomer
joins at the cursor and wraps round.

## Fairness

With everybody in one pass, one analyst's single scan would take as long as another's sixteen. Each
analyst has a cursor of their own, and the next turn goes to the one with the fewest jobs in flight.

## The window

A fixed number of batches in flight is wrong at both ends. Small cohorts finish hundreds of batches a
second and need hundreds in flight to hide 80 ms a round; sixteen scans at full size finish about one
position a second, and hundreds would take gigabytes. The window is what finished in the last three
seconds, so that by Little's law a batch takes about that long, with a floor that keeps the largest
site's workers fed.

Each site set has its own window. With one for all, the scans that wait for a lost site would fill it,
and the reduced scans would wait with them.

## A wrong guess: that replaying a batch is free

The floor was there from the start, on the reasoning that a survivor recalls its plain sums and only
masks them again. At 100 sites, though, masking, sending and adding *are* the work. With six scans on an
overloaded machine, a batch under the floor took longer than the ten seconds between restarts, all
batches moved abreast, and every break sent all of them back to their first round: six scans that took
24 s in calm took 64.5 s, and ended only after the churn did.

| option | verdict |
|---|---|
| resume jobs in mid-round in the new epoch | the restarted site would need the old totals, which are padded under a key that it has lost; not built |
| no floor at all | a batch that takes over three seconds by itself would leave the workers idle; not built |
| **drop the floor after a break, let the oldest batches go first, and bring it back over a minute** | 32.1 s against 28.2 s in calm; on 100 machines, 81.2 s against 73.5 s |

Hard batches had needed no turn, and would have starved in the same way. They take one now.
