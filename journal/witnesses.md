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

Positions are signed by a coordinator, or any one site could stop the ledger by inventing one.

## A wrong guess: a majority, and three seconds for the rest

At first only a site with an *empty* disk was left out of the majority. One with an old disk cannot
know, so the coordinator gave the remaining sites three seconds. The fault harness broke that at once:
it put the ledger and four of six sites back, paused the other two, and a complete scan of 6,000 rows
was served with 3,429 and run again. No waiting time mends this.

Now a restarted site does not count until a coordinator has shown it the ledger. If too few count, as
after a power cut everywhere, it takes the word of all. The price: a consortium that restarts as a
whole while one site stays away serves nothing, until that site is back or the operator names it in
`absent_sites`.

## Where the watermark lives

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

If the ledger and the disks of all the sites go back together, nothing can notice. The
simulation uses exactly that as its planted defect for the first promise.

## A bug that only aimed faults found

With a full disk the real write fails, and results were then served up to the watermark that the
coordinator last saw. With two coordinators that could be lower than what the other had served, so an
export lacked rows that an earlier one had. Some 850 random schedules missed it, because their faults
seldom fell while a scan was partly published. Once up to three more faults in each schedule were aimed
there, one in 200 found it. The watermark is now read from the ledger even then.
