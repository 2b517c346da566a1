# An approved scan was held again when its null fit left people out

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** A logistic scan was approved, and its null fit then left out a batch without cases. It was held
again, and its reason wrongly said that the columns or the key had changed. No release had this.

**Cause.** The check of the remaining people came without the approval, and an approval is inherited only by the same
people.

**Fix.** That check takes the scan's approvals from its signed plan, if every site's columns before the separation are
still those that were admitted. They do not lift the pair check, since leaving people out makes new differences.

**Cost.** Each site computes the columns once more in that check. The time was not measured.

**Test.** `test_an_approval_stands_if_the_null_fit_leaves_people_out` in `tests/disclosure/test_coverage.py`.
