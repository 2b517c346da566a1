# A scan of a trait's cases shows the allele count of a site with another case rate

**Status.** Open. By reading, every release with site intercepts has it.

**Found by.** A second reader, while closing [the same leak for a site without cases](cases-show-site-without-cases.md).

**How it showed.** One site of seven had 10% cases, and the others 50%. The trait's scan and one scan of its cases gave that site's allele count exactly, at 10 of 10 variants. Neither was held.

**Cause.** The score less the cases' alleles is the sum of the sites' counts times their case rates. A multiple of `ALT_FREQ` cancels the sites whose rates are equal. Covariates that predict the trait, and any spread of the other rates, add noise.

**Fix.** None yet. [The regression on sets](../sites-without-cases.md#how-well-sets-give-the-cases) already tells when the cases are known. What is missing is a test of whether one site has over 90% of the rates' spread about the others' mean.
The totals for that test would be nearly that site's own number of cases, so it needs votes in their place. Without the covariates' noise in it, it would also hold `--case-freq` wherever a case-control study joins population cohorts.

## Known issue: One site's data, rank 7

**A scan of a trait's cases, or `--case-freq`, can give the allele count of a site whose case rate is far from all the others'.** It is exact where those are equal and the model has no covariates.

**Meanwhile.** Do not let such a trait be a filter or a stratum.

**Shown by.** `test_a_scan_of_the_cases_does_not_show_a_site_of_another_case_rate`
