# A rebuild forgets the people of a scan that it cannot recompute

**Status.** Fixed.

**Found by.** An outside test of analyses while the data change.

**How it showed.** One person had no sex. Everyone and women were scanned, so men were held. The sites then renamed a covariate of the women's scan, and an approver rebuilt the history.
Men ran unheld, and the three exports gave 200 of 200 genotypes of that person. A new variant list does the same if the women's scan was conditional, also under `strict`.

**Cause.** If a recipe fails, `Evaluator::recompute` gives nothing for any of its columns, not even for who is analysed. `update_span` then deletes the stored set.
`SiteData::complete_cases` fails for a missing column, and for a conditional recipe of another list.

**Fix.** Both policies now store the values of every column. Where a rebuild cannot recompute a scan, it keeps its people and [the values that the files still have](erased-values-stay.md), takes the withdrawn out, and records their digest.
It does the same if the files now give the column for nobody, which is how a renamed covariate shows. Zero then counts as a further version, so that a site can still drop a trait.
The store lists its people by pseudonym, so it is converted when the samples change, and no longer deleted.

**Cost.** Under `standard`, a site now keeps eight bytes for each person and distinct column, or one bit if the column is binary. [The measurements](../unknown-means-held.md) have the rest.
What the disk and the files have both lost has [its own page](rebuild-gives-up-lost-values.md).

**Test.** `test_a_renamed_covariate_does_not_erase_the_people_of_a_scan`, `test_a_new_list_does_not_erase_the_people_of_a_conditional_scan`, and `stored_values.rs` in `crates/disclosure`.
