# The frequencies in cases and controls are filled from people without weight

**Status.** Fixed.

**Found by.** An outside test of the fit.

**How it showed.** With a batch of controls of another ancestry and 10% of the calls missing, `ALT_FREQ_CASES` was up to 55 alleles off, where 4 are promised.

**Cause.** Those columns had a fill of their own, which was the mean of everybody at the site.

**Fix.** They take the fit's fill. Only where nobody with weight has a call, so that the fit has no mean of that site, do they take the others' mean.

**Test.** `test_people_without_weight_fill_no_frequency_of_the_cases`.
