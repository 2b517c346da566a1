# A coordinator that withholds the last freeze can obtain a site's sums at its reversed variants

**Status.** Open for a variant that the vote no longer finds reversed. Fixed for one that it newly does.

**Found by.** Reasoning about [the vote on alleles](../reversed-alleles.md). A modified coordinator in `testing/attacks` then showed both cases.

**Cause.** What is missing at a site must stay the same while its genotypes do. The site learns what was missing from its own note, or else from the last freeze, which the coordinator sends.
A site has no note after it has lost `state_dir`, or after an upgrade, until it takes part in a scan. If a modified coordinator then sent no freeze, the site took the vote for its first.
A variant that earlier rows include could so become missing there, and the two rows differ by its own sums.

**Fix.** The history shows whether a scan has been admitted under the site's present genotypes. A site that has neither note nor freeze then has every reversed variant withheld. That closes the case of an upgrade, before which nothing was missing.
The first version looked the site up by its present name, which a second reader noted would miss the scans before a renaming. It now goes by the site's keyed fingerprint alone.

Such a site still cannot know which variants were missing. One that the new vote does not find reversed is then included again. The vote changes only after an approved change of some other site's genotypes.
Declining that freeze would close this too. We rejected it, since a consortium that had lost both the note and its ledger could then never freeze again.

**Cost.** None with an honest coordinator.

**Test.** `a_withheld_freeze_does_not_take_a_sites_part_out_of_a_row` failed without the fix.

## Known issue: One site's data, rank 90

**A modified coordinator can obtain a site's sums at a variant that it had set aside as reversed,** if the next vote no longer finds it so. That freeze must be the site's first job after it has lost `state_dir`, and follow a change at another site.

**Meanwhile.** Run any scan before that freeze.

**Shown by.** `a_withheld_freeze_does_not_put_a_sites_part_back_into_a_row` in `testing/attacks`
