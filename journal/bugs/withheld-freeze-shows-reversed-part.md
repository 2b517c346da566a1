# A coordinator that withholds the last freeze can obtain a site's sums at its reversed variants

**Status.** Open.

**Found by.** Reasoning about [the vote on alleles](../reversed-alleles.md). It has not been run.

**Cause.** What is missing at a site must stay the same while its genotypes do. The site learns what was missing from its own note, or else from the last freeze, which the coordinator sends.
A site has no note after it has lost `state_dir`, or after an upgrade, until it takes part in a scan. If a modified coordinator then sends no freeze, the site takes the vote for its first.
A variant that earlier rows include can so become missing there, and the two rows differ by its own sums.

**Fix.** None yet. The history shows whether a scan has been admitted since the site's genotypes last changed. A site without a note could then withhold every reversed variant.

## Known issue: One site's data, rank 90

**A modified coordinator can obtain a site's sums at the variants that it has reversed,** if a freeze is the site's first job after an upgrade from 0.4.0 or after it has lost `state_dir`.

**Meanwhile.** Run any scan before that freeze.

**Shown by.** none yet
