# A rebuild forgets the people of a scan that it cannot recompute

**Status.** Open.

**Found by.** An outside test of analyses while the data change.

**How it showed.** One person had no sex. Everyone and women were scanned, so men were held. The sites then renamed a covariate of the women's scan, and an approver rebuilt the history.
Men ran unheld, and the three exports gave 200 of 200 genotypes of that person. A new variant list does the same if the women's scan was conditional, also under `strict`.

**Cause.** If a recipe fails, `Evaluator::recompute` gives nothing for any of its columns, not even for who is analysed. `update_span` then deletes the stored set.
`SiteData::complete_cases` fails for a missing column, and for a conditional recipe of another list.

**Fix.** None yet. A rebuild could keep a set that it cannot recompute, less the withdrawn. Sets would have to be stored by pseudonym, to outlast a freeze.

**Test.** `test_a_renamed_covariate_does_not_erase_the_people_of_a_scan` and `test_a_new_list_does_not_erase_the_people_of_a_conditional_scan` are expected to fail.
