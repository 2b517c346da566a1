# Going back to 0.4.0 breaks the audit log for good

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** After an upgrade, a return to 0.4.0 and another upgrade, `cofit audit check` failed at every site.

**Cause.** 0.4.0 ignores `audit.open`, and continues the closed files from the same line as that file does. The chain then has two branches.

**Fix.** A start that finds such a branch writes a line with its last hash, so the newest hash protects both. The check accepts a branch only if a later line names its end. A log that 0.5.0 has already continued has no such line, and still fails.
Our first guess was that 0.4.0 continues from the open file's last line, so that only the files' order would be wrong. A run of the real program refuted that.

**Test.** `the_lines_of_an_earlier_release_that_ignored_the_open_file_join_the_chain` in `crates/site`.
