# A rebuild gives up what a site's disk and files have both lost

**Status.** Open for the values of traits. It is fixed for whom a scan analysed, unless the site has lost their digest too or an earlier release gave them up.

**Found by.** A review of the stated limits.

**How it showed.** Everyone and women were scanned, and three people had no sex, so men were held. The sites lost their stored values and a covariate of the women's scan. After a rebuild, men were admitted.

**Cause.** The rebuild recorded no digest for such a set, or that of the edited files. Only a digest without values counts as lost.

**Fix.** A lost set keeps its digest, so [the rule for lost sets](lost-set-counts-as-far.md) goes on holding. If the files give another set, the site counts at most one person in a comparison with the one that was scanned.
An approver can give the scan up with `--without`.

Three cases remain, and we built no remedy for them:

- An outside test found that sets which a rebuild of 0.3.0 dropped or replaced stay so. Counting the dropped ones as lost would hold every new set after the upgrade, wherever all sites ever deleted a scanned column. For the replaced ones, the record cannot tell an edit from a withdrawal.
- A trait's values must go when [a site erases them](erased-values-stay.md). If they counted as lost, one column that all sites drop would hold every later trait, as `a_lost_trait_holds_its_versions_until_a_rebuild` shows before its rebuild.
- After a lost key, or [an edit since 0.1.0](rebuild-trusts-present-files.md), a site cannot tell which sets have changed. Its consent to a rebuild takes those that its files give for those that were scanned.

**Cost.** If under three sites have all earlier sets, each new set needs an approval until the columns are back or the scan is given up. Under `strict`, a site that lacks one casts no vote.

**Test.** `a_set_that_the_disk_and_the_files_have_lost_holds_scans_until_the_files_are_back` and `a_rebuild_does_not_take_an_edited_set_for_the_lost_one_that_was_scanned` in `crates/disclosure`.
`a_near_copy_of_a_trait_that_all_sites_have_erased_is_held` and `test_a_stratum_that_an_earlier_rebuild_dropped_holds_its_complement` are expected to fail.

## Known issue: One person's data, rank 100

**After a rebuild, no scan is compared with trait values that the sites have erased or lost,** so a near copy can pass. Nor is any with people whose digest a site has lost too.

**Meanwhile.** Keep scanned columns in the files, under their names.

**Shown by.** `a_near_copy_of_a_trait_that_all_sites_have_erased_is_held` in `crates/disclosure`

## Known issue: One person's data, rank 110

**No scan is compared with people whom a rebuild of 0.3.0 or earlier gave up or replaced,** as it did once a scanned column was dropped or edited.

**Meanwhile.** Put dropped columns back, and rebuild.

**Shown by.** `test_a_stratum_that_an_earlier_rebuild_dropped_holds_its_complement`
