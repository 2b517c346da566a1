# After an upgrade and a rebuild, a repeat gave one person's genotypes

**Status.** Fixed.

**Found by.** An outside test of upgrades.

**How it showed.** One person's follow-up was 55.1 - 50, which only the new release keeps under `--keep-if 'fu<=5.1'`. No file changed. After a routine rebuild the repeat ran unheld, and gave 300 of 300 of that person's genotypes.

**Cause.** A rebuild recomputes old recipes with the new program, and took its other reading for an edit by the site.

**Fix.** At a site's first rebuild after the upgrade, an earlier release's set of people is pinned if it would change in one to nine people. It keeps its stored people, less the withdrawn, so the repeat needs an approval and the site's consent.
Recomputing old recipes in the old way would have meant keeping the old code for filters, labels and risk sets. Only sets are pinned, since `standard` stored no traits: ranks that are now tied still pass as an edit.

**Cost.** A real edit of a few people between the last rebuild before the upgrade and the first after it needs one approval too.

**Test.** `test_only_a_later_rebuild_takes_one_person_fewer_for_an_edit`.
