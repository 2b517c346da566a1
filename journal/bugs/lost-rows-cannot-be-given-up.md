# Rows that nobody has any more cannot be given up

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** The coordinator lost its database, and every site lost its rows but kept its log. New scans ran, but `cofit ledger backup`, `cofit ledger check` and the coordinator's `cofit doctor` kept failing over the missing entry, as did a restore of the new backup. `cofit ledger accept-loss` said that "the ledger lacks nothing that the sites remember". Running the scan again changed none of that.

**Cause.** `decision` in `crates/coordinator/src/loss.rs` looks only for what the log lacks, and here the log is whole. Nothing can record that a batch's rows are gone for good, so every check takes them for new damage.

**Fix.** None was tried. It needs a new kind of decision that names the entries, and that checks, backups and keepers honour.

**Test.** `test_a_backup_succeeds_once_lost_rows_are_given_up` is expected to fail.

## Known issue: The ledger, rank 80

**Once every copy of some rows is lost, `ledger backup`, `ledger check` and the coordinator's `doctor` keep failing,** and `ledger accept-loss` refuses. New scans still run.

**Meanwhile.** Run `cofit ledger repair` with an earlier backup. Without one, submit the scan again, and check that the errors name no further entries.

**Shown by.** `test_a_backup_succeeds_once_lost_rows_are_given_up`
