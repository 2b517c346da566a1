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
