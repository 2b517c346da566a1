# After an outage, a sound site was accused of mismatched people

**Status.** Fixed.

**Found by.** An outside test of scans under load and faults.

**How it showed.** After a reduction and a resume, 4 of 6 scans of sound data said that a site's genotypes and phenotypes might be of different
people.

**Cause.** The check expects the strongest hits to have an effect at each site, because each site's people are in the fit. It used hits from
reduced rows at the sites that those rows lacked, where chance hits have no effect.

**Fix.** Gateways observe a scan's rows for each site set apart, so the genome-wide checks run only if one site set has every row. Otherwise
the scan gets a notice that says why they were left out. Using only the rows that include a site would let a coordinator choose, by faking an outage,
the variants on which a verdict rests.

**Cost.** A scan with rows on two site sets has no checks of frequencies and effects. Its other checks still run.

**Test.** `test_no_site_is_checked_against_rows_that_lack_it` in `tests/faults/test_lost_time.py`.
