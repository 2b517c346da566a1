# Revoking a key revived the one before it

**Status.** Fixed.

**Found by.** An outside test of a consortium's life cycle.

**How it showed.** After a site's second key was revoked, a gateway with its first key signed 1,500 rows.

**Cause.** The last of the former keys counted as retiring, and a revocation changed which was last.

**Fix.** The editions say which key replaced which, and no key before a revoked one is retiring.

**Cost.** None.

**Test.** `test_a_revocation_does_not_revive_a_retired_key` in `tests/operating/test_charter_history.py`.
