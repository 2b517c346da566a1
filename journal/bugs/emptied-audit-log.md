# An emptied audit log passes its check after a restart

**Status.** Closed, since it is no fault of the check.

**Found by.** An outside test of the audit log's fix.

**How it showed.** The only file was emptied while the gateway was down. Afterwards `audit check` succeeded, and said that the log continues one that is not there.

**Cause.** An operator who archives the files, by moving or by copying and truncating them, leaves the same state.

**Fix.** None. The check prints the hash from which the log continues, and only the archive can show whether those lines still exist.

**Test.** None.
