# A coordinator on a former copy of the ledger shows its position to emptied sites

**Status.** Open.

**Found by.** A reading of the code, while the rule for evidence of a rollback was written.

**How it showed.** It has not been seen. It takes a coordinator that was left on a former copy, and sites that
have lost their positions.

**Cause.** The coordinator holds no evidence that its copy is old. See [the
rule](../witnesses.md#the-rule-for-evidence).

**Fix.** None is known.

**Cost.** None so far.

**Test.** None.
