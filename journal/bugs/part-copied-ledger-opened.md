# A `ledger.sqlite` that is part copied is not recognised

**Status.** Fixed.

**Found by.** The fix for [the same fault with an empty file](empty-ledger-file-deletes-log.md).

**How it showed.** A coordinator that started meanwhile could move the log into the file, where the copy then overwrote it. A test
lost a committed batch in that way.

**Cause.** Only a file that is missing or empty is refused before SQLite opens it.

**Fix.** A file that lacks pages which its log does not have either is refused before anything is written.

**Cost.** A ledger file that has lost its end must be backed up and restored before it is served. A copy that gives the file its
full length first, or writes over a whole one, is not recognised.

**Test.** `a_file_that_is_still_being_copied_is_not_written_to` in `crates/ledger`. Without the fix it loses the batch that only
the log had.
