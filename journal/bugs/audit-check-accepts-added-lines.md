# `audit check` accepts added lines

**Status.** Fixed.

**Found by.** An outside test of access and exports.

**How it showed.** Lines without a hash pass at the end of the log, or before a restart.

**Cause.** Any number of them is taken for the trace of a crash.

**Fix.** The line that opens the log has a digest of the cut lines before it, and only one cut line, followed by cut opening
lines, is excused. At the end of the log a line without a hash must lack its line break. One such line at the very end still
passes, as a crash leaves the same, and so does one before a restart of 0.2.0; the command counts them.

**Cost.** The opening line has format 3, which the `audit check` of 0.2.0 does not know.

**Test.** `a_changed_removed_or_added_line_breaks_the_chain` in `crates/site`, with
`lines_that_were_added_while_the_gateway_was_down_break_the_chain` and `a_log_that_was_cut_at_any_byte_and_continued_is_whole`.
