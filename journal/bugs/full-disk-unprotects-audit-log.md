# After a full disk, the audit log can lose its end unnoticed

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** The disk filled, and the log was then cut from 187 lines to 20. `audit check` passed.

**Cause.** Opening a file erased the note of the newest synced line, before the opening line that replaces it was written.

**Fix.** The note is erased only for a new file, and only once its opening line is written. The same test found that a check through a link to the folder missed the note, which it now looks for under both names.

**Test.** `the_loss_of_a_synced_line_shows_after_an_opening_line_could_not_be_written` in `crates/site`.
