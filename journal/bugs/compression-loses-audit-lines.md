# Compressing today's audit file lost its last lines

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** While scans ran, `gzip state/audit/*.log` lost synced lines in 2 of 36 runs, and `xz` in 17 of 34. `audit check` then reported missing lines. None of 28 runs lost a line if the file was renamed first.

**Cause.** The gateway appended between the tool's last read and its deletion of the file. It then dropped its handle, which was the only way to those lines.

**First fix.** Release 0.4.0 copied a file that was deleted while in use to `audit.kept`. That needed room and a next line: 72 of 72 lines were lost when the gateway stopped first.

**Fix.** The gateway appends only to `audit.open`, outside the folder, and no file in the folder is ever written again. [The decision](../closing-audit-files.md) has the other options.

**Test.** `an_archive_of_every_closed_file_lacks_no_line_that_is_written_meanwhile` in `crates/site`, and `tests/operating/test_audit_archive.py`.
