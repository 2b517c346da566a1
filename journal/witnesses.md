# Noticing a ledger that has gone back in time

## The problem

A ledger put back from an old copy is consistent in itself. It would publish some variants a second
time, perhaps on another site set, and an analyst would hold two different signed rows. Only somebody
else's memory can tell.

## How many sites must remember

| rule | cost |
|---|---|
| serve a row when every site has its position | one absent site, which is the normal state, stops all results |
| serve it when one has | that site's absence or empty disk hides a rollback |
| **serve at half, start at more than half** | chosen: the two sets always share a site |

A site with an empty disk says so, and does not count towards the majority. A site with an *old* disk
cannot know, so a starting coordinator also gives the remaining sites three seconds. Positions are
signed by a coordinator, or any one site could stop the ledger by inventing one.

The watermark is stored in the ledger, so that every coordinator serves the same rows. A scan's state
is *not* held back by it, except for `complete`: when most sites are gone, the analyst should hear
that the scan stopped.

## One chain, not one for each scan

A chain for each scan would let coordinators append without meeting, but a rollback that loses whole
scans would lose their chains too. One chain costs a lock on its head for each append, and each append
carries all the batches that finished during the one before.

## A deposed primary looks like a rollback

It lacks the newest entries too. Before a coordinator stops for good it makes a real write, which a
deposed primary cannot, and looks again.

## What remains

If the ledger and the disks of all the sites that are up go back together, nothing can notice. The
simulation uses exactly that as its planted defect for the first promise.
