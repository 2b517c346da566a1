# Some amendments of an old copy were not repeated

**Status.** Fixed.

**Found by.** A review of this release's fixes.

**How it showed.** A site that was removed there stayed a member, and the custodian kept its key. So did an approver who had been removed
and appointed again since the copy was made.

**Cause.** A coordinator repeated only changes that need no new privacy groups. Nothing says which of two branches was amended later, and
for approvers it assumed that the ledger's was.

**Fix.** One rule holds for every role: a revocation prevails, unless the member was added again with another key. A site leaves as it does
with `cofit charter remove`, and is followed through both branches' new names and keys. A member that was only renamed stays.
Recording which editions have been repeated would spare a deliberate reappointment, but needs a new field in every such edition.

**Cost.** While half of the sites are still on the other branch, an approver whom it removed cannot be appointed again. Those sites would not
take that edition anyway, and `doctor` says so. A removal that leaves too few sites is not repeated, and `doctor` names the site.

**Test.** `test_a_site_that_is_removed_on_an_old_copy_leaves`, and the tests `another_branch_…` in `crates/protocol/tests/chain.rs`.
One of them used to require that a reappointed approver is spared, and now requires that only of one with another key.
