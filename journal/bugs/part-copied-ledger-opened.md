# A `ledger.sqlite` that is part copied is not recognised

**Status.** Open.

**Found by.** The fix for [the same fault with an empty file](empty-ledger-file-deletes-log.md).

**How it showed.** A coordinator that starts meanwhile opens it like a damaged ledger. We cannot rule out that
it spoils the file or its log.

**Cause.** Only a file that is missing or empty is refused before SQLite opens it.

**Fix.** None yet. Proposed: compare the file's length with its header and its log first.

**Cost.** None so far, since nothing has changed.

**Test.** None. Eight cuts of the file lost no scan once the whole file was back. A copy that goes on while the
file is open was not tried.
