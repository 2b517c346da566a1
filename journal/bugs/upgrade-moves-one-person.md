# After an upgrade and a rebuild, a repeat gave one person's genotypes

**Status.** Fixed.

**Found by.** An outside test of upgrades.

**How it showed.** One person's follow-up was 55.1 - 50, which only the new release keeps under `--keep-if 'fu<=5.1'`. No file changed. After a routine rebuild the repeat ran unheld, and gave 300 of 300 of that person's genotypes.

**Cause.** A rebuild recomputes old recipes with the new program, and took its other reading for an edit by the site.

**Fix.** At a site's first rebuild after the upgrade, an earlier release's set of people is pinned if it would change in one to nine people. It keeps its stored people, less the withdrawn, so the repeat needs an approval and the site's consent.
Recomputing old recipes in the old way would have meant keeping the old code for filters, labels and risk sets.
Ranks and a Cox model's residuals depend on ties, which the new release finds in another way. `standard` stored no traits, so a site cannot count in how many people they changed.
If such a column changes at the first rebuild and its people do not, its new values never count as those that were scanned, and the site counts one person for them.

**Cost.** A real edit of a few people between the last rebuild before the upgrade and the first after it needs one approval too. So does any edit of a ranked column at under ten sites.

**Test.** `test_only_a_later_rebuild_takes_one_person_fewer_for_an_edit` and `test_only_a_later_rebuild_takes_a_new_tie_for_an_edit`.
