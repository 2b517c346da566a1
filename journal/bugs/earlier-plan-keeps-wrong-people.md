# A scan went on with the wrong people after an upgrade

**Status.** Fixed.

**Found by.** Two outside tests of the fix for [people who were left out for a code](coded-people-left-out.md).

**How it showed.** The build a648cea planned a logistic scan with 706 people instead of 717. After the upgrade, the new program published all
6,000 rows with those 706, and called the scan complete. In another cohort `BETA` was off by up to 0.62. A third scan had the right people, and had
been cancelled. Its resume blamed a site for changed phenotypes, although nothing had been edited.

**Cause.** A plan holds the separations and the null fit, and each site keeps the plan's columns, so a resumed scan never met the fixed search.
After a cancel a site computes its columns again, and the new code did not give the same ones. Only the plans of 0.2.0 could be told from new ones.
An admission or a hold can also have a separation, which the plan takes over.

**Fix.** Plans have format 4 and updates of the history format 3, with the same layouts as before. The sites' signatures cover the format.

- A plan in an earlier format gives no more rows, and nor does a rerun on some of its sites. The coordinator ends the scan as `incomplete`, and says to
  submit it again. Each site declines such batches itself. Published rows export and verify as before.
- The sites answer an earlier admission with the verdict that the scan must be checked again from its request.
- The approval of an earlier hold lapses, so that this scan is checked again from its request too.

The rule covers linear plans too, since the reading of phenotype files has been fixed as well. A linear scan that began on only some of its sites
may still get a new plan for all of them. A later fix only has to raise the formats again.

**Cost.** Every scan that is planned and unfinished at the upgrade must be submitted again, although most are sound. A scan that is held at the upgrade
needs two approvals. Earlier builds cannot read the new plans.

**Test.** `tests/upgrade/test_earlier_plans.py`, on a consortium that a648cea wrote, `test_its_holds_are_decided_again_before_an_approval_counts` in
`tests/upgrade/test_stored_formats.py`, and `testing/attacks/tests/protocol/earlier_releases.rs`.
