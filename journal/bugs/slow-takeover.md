# A coordinator that has lost its database reads the whole log

**Status.** Open.

**Cause.** The log has about 680 entries for each genome-wide scan, and only the whole hash chain shows that the sites have added nothing. A standby now follows the log, so a takeover no longer pays for that. [Another page](../ledger-growth.md) has the figures, and a design that would end it.

## Known issue: The ledger, rank 40

**A coordinator that has lost its database, or set it aside, serves nothing until it has fetched the whole log.** That takes about a second for every ten genome-wide scans so far.

**Meanwhile.** Run [a standby](../../docs/ledger.md#which-database), which takes over in seconds, or restore a backup first.

**Shown by.** none; `bench/takeover.py --scans 60` times it
