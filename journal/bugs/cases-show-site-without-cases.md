# Scans of most of a trait's cases show the allele count of a site without any

**Status.** Open. It came with [counting such sites in `N`](../sites-without-cases.md).

**Found by.** A second model's attack on the fix for `--case-freq`.

**How it showed.** One site of seven had no case, and the others had equal case rates. After the trait's own scan, two scans of other traits in two strata of its cases gave that site's allele count exactly at 11 of 11 variants. One scan of 99% of the cases gave it within 10 of about 700. None was held.

**Cause.** The score less the cases' alleles is the sum of the sites' counts times their case rates, and `ALT_FREQ` adds the site without cases. The checks ask that site's consent only for a set that equals the cases or the controls.

**Fix.** None yet. A rule for sets that have no control would fall to a filter that keeps a few. A sturdy rule must ask how well earlier sets together approximate the cases, which the subtraction check does only up to ten people.

## Known issue: One site's data, rank 7

**Scans of most of a trait's cases can give the allele count of a site that has none,** if at most two sites have none. It is exact where the other sites have equal case rates.

**Meanwhile.** Use `strict`, or do not let such a trait be a filter or a stratum.

**Shown by.** `test_strata_of_the_cases_do_not_show_a_site_without_any`
