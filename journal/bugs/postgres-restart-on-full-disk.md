# A coordinator that restarts while PostgreSQL's disk is full serves nothing

**Status.** Open.

**Found by.** [The fix for the embedded ledger](restart-on-full-disk.md).

**How it showed.** Nothing is served until there is room. This comes from reading the code.

**Cause.** Only a committed write shows that a server has not been replaced, and a full disk allows none.

**Fix.** None is known that still rules out [a former primary](former-primary-answers.md).

**Cost.** None so far.

**Test.** None.
