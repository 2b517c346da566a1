# An analyst's position has no effect once its signer's key is revoked

**Status.** Open.

**Found by.** A reading of the code, while the rule for evidence of a rollback was written.

**How it showed.** It has not been seen. It takes a rollback that every site has forgotten, and the revocation
of a coordinator's key.

**Cause.** Any analyst who had the stolen key could otherwise end all scans. See [the
rule](../witnesses.md#the-rule-for-evidence).

**Fix.** None is known.

**Cost.** None so far.

**Test.** None.
