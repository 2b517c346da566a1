# Under `standard`, a rare trait may be analysed at only three or four sites

**Status.** Open.

**Found by.** A review of the rules for one site's sums.

**How it showed.** With site intercepts, the sites that have no case are left out. If three or four remain, the scan needs no consent, and one of them can
[solve for the others' allele counts](few-sites-solve.md).

**Cause.** The share check counts a site that has the trait but no case, [on purpose](three-analysing-sites.md).

**Fix.** Counting only the sites with cases closes it, and `strict` does so. Under `standard` that would often hold an ordinary trait with 1 case in 500.

**Cost.** None so far, since nothing has changed.

**Test.** `a_rare_trait_with_cases_at_three_sites_needs_their_consent` in `crates/disclosure/tests/checks/sharing.rs`, which is expected to fail.
