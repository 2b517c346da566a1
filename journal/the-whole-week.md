# The whole week on separate machines

**The question.** With 620,000 people, 9 million variants and 30 scans under the default policy, what sets the wait for the last scan: the slow site's
workers, a gateway, the coordinator's link, the window of batches, or the keepers? One machine cannot say. It has 32 cores for the 112 that the target
gives the workers, and 250 GB of disk for 2 TB of stores. A short run there also hides whatever grows with the ledger, such as refilling a lost database.

**The smallest cluster that answers it** is the target's own. A worker's machine has 32 GB of disk, so the stores need about as many machines as the
target has worker cores. Each one-core worker draws its own shard of about 18 GB, so no variant is repeated and nothing is scaled down.
