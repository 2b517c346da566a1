# A site that is removed takes its position with it

**Status.** Open.

**Found by.** A reading of the code, while the rule for evidence of a rollback was written.

**How it showed.** It has not been seen. It takes a rollback of entries that no remaining site has witnessed.

**Cause.** Only the sites of the present charter are asked for their positions. See [the
rule](../witnesses.md#the-rule-for-evidence).

**Fix.** None yet. A removal could wait until the remaining sites have witnessed the ledger's head.

**Cost.** None so far.

**Test.** None.
