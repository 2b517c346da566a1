# `local up` hangs after the folder of a refused site is removed

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** A fourth site's joining freeze was refused, and its folder was removed. Every later `local up` waited in silence.

**Cause.** The ledger needs a leaving site until its removal is published, but only the last freeze's sites were started for that.

**Fix.** The leaving sites are noted when the charter changes.

**Test.** `tests/operating/test_local_removals.py`.
