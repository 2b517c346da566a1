# A takeover reads the whole ledger

**Status.** Open.

**Cause.** [Another page](../copying-the-log.md#a-takeover-with-a-weeks-rows) has the cause and the figures.

## Known issue: The ledger, rank 40

**A standby takes over a minute to take over once the ledger has more than about a week's scans.** So does a coordinator that has lost its database.

**Meanwhile.** Let the coordinators share a PostgreSQL database.

**Shown by.** none; `bench/takeover.py --scans 60` times it
