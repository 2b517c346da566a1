# A power cut breaks the audit log for good

**Status.** Open only for logs that were forked before the fix.

**Found by.** An outside test at full size.

**How it showed.** After a power cut, `cofit audit check` said at all 14 gateways that lines were missing, although none was.

**Cause.** The note of the newest synced line is not synced itself, and a start sought its hash only in the last 8 MiB. It took an older one for a lost end, and chained the next file onto it.

**Fix.** The whole file is searched before a loss is declared. A log that was already forked in this way still fails its check, since accepting a fork would let anybody add lines at the end of a file.

**Test.** `a_power_cut_may_leave_the_note_of_any_earlier_line` in `crates/site`.

## Known issue: Smaller broken promises, rank 32

**An audit log that 0.5.0 has forked fails its check for good,** although no line is missing. A power cut did that, and so did [a return to 0.4.0](going-back-forks-audit-log.md).

**Meanwhile.** If the reported place is the first line of a file, move the earlier files to another folder, and check both folders.

**Shown by.** `test_an_audit_log_that_was_forked_by_an_earlier_release_passes_again`
