# Scans of most of a trait's cases show the allele count of a site without any

**Status.** Fixed. It came with [counting such sites in `N`](../sites-without-cases.md).

**Found by.** A second model's attack on the fix for `--case-freq`.

**How it showed.** One site of seven had no case, and the others had equal case rates. After the trait's own scan, two scans of other traits in two strata of its cases gave that site's allele count exactly at 11 of 11 variants. One scan of 99% of the cases gave it within 10 of about 700. None was held.

**Cause.** The score less the cases' alleles is the sum of the sites' counts times their case rates, and `ALT_FREQ` adds the site without cases. The checks ask that site's consent only for a set that equals the cases or the controls.

**Fix.** [One regression](../sites-without-cases.md#how-well-sets-give-the-cases) of the trait on all sets of people replaces the tests of equality. A site with a few cases [is still shown](cases-show-site-of-another-rate.md).

Its test of a narrow approval found a second fault. A site recognised its consents by its own values, and at a site without cases both the trait and the cases are zeros. So a consent to `--case-freq` for one variant covered every variant, and every other trait that the site lacks.
Such a consent now covers only columns that are equal at all sites.

**Test.** `test_strata_of_the_cases_do_not_show_a_site_without_any` and `test_a_consent_to_the_cases_of_one_variant_does_not_cover_the_others`, which both fail on the earlier program.
