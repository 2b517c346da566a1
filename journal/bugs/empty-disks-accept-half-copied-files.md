# A single gateway with empty disks accepts half-copied files

**Status.** Open.

**Found by.** Reading, during the work on [the standby's decisions](../standby-decisions.md).

**How it showed.** A gateway that has lost both `state_dir` and `history_dir` takes a phenotype file that lacks its last lines for whole.

**Cause.** The record of whom the files listed is on those disks. Only a site with two gateways keeps a description in the ledger.

**Fix.** None yet. Every site could keep that description in the ledger.

**Cost.** None so far.

## Known issue: Wrong answers, rank 65

**A site without a standby gateway accepts a half-copied phenotype file after it has lost both its `state_dir` and its `history_dir`.** Scans then lack the people whose lines are missing.

**Meanwhile.** Check that the files are whole before you start a gateway on empty disks.

**Shown by.** `a_single_gateway_with_empty_disks_refuses_a_half_copied_file` in `crates/phenotypes`
