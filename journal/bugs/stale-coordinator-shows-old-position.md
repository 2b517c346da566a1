# A coordinator on a former copy of the ledger shows its position to emptied sites

**Status.** Open.

**Found by.** A reading of the code, while the rule for evidence of a rollback was written.

**How it showed.** The old ledger is served. It takes a coordinator that was left on a former copy, and sites that
have lost their positions.

**Cause.** The coordinator holds no evidence that its copy is old. See [the
rule](../witnesses.md#the-rule-for-evidence).

**Fix.** None is known.

**Cost.** None so far.

**Test.** `tests/known_issues/test_rollbacks.py::test_emptied_sites_do_not_witness_a_former_copy_of_the_ledger`,
which is expected to fail.
