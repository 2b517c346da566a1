# An analyst's position has no effect once its signer's key is revoked

**Status.** Open.

**Found by.** A reading of the code, while the rule for evidence of a rollback was written.

**How it showed.** The old ledger is served. It takes a rollback that every site has forgotten, and the revocation
of a coordinator's key.

**Cause.** Any analyst who had the stolen key could otherwise end all scans. See [the
rule](../witnesses.md#the-rule-for-evidence).

**Fix.** None is known.

**Cost.** None so far.

**Test.** `tests/known_issues/test_rollbacks.py::test_an_analyst_reveals_a_rollback_after_the_coordinators_key_is_revoked`,
which is expected to fail.
