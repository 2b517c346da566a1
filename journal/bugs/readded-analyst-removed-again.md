# A coordinator removed an analyst who had been added again

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** Most sites were on a branch that had revoked the analyst's key. `charter add` with a new key succeeded, and the
coordinator undid it in silence.

**Cause.** [The repetition of revocations](revocation-on-another-branch.md) went by name, and was applied after every new edition.

**Fix.** It spares a member who was added again with another key, and an approver who was appointed again. A coordinator logs each edition
that it makes.

**Cost.** None.

**Test.** `another_branchs_removal_follows_a_rotation_but_spares_whoever_is_added_again` in `crates/protocol/tests/chain.rs`.
