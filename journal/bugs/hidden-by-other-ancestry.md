# People of another ancestry hide nobody

**Status.** Open.

**Found by.** An attack on [the rules for rows](../rules-for-rows.md).

**How it showed.** Two scans differed in one person, and in 20 people at each of three sites who carry none of that person's ancestry's variants. Their allele counts differed by the person's genotypes at all of those variants. Release 0.4.0 does the same.

**Cause.** The rules count the people who differ, and the sites that carry a variant, but not the carriers among the people who differ.

**Fix.** None is built. Counting those carriers for every variant and earlier scan [would withhold 6% to 25% of the rows](difference-carried-at-one-site.md) for each earlier scan.

**Test.** `test_people_of_another_ancestry_do_not_hide_one_person` in `tests/known_issues/test_differences.py`.

## Known issue: One person's data, rank 35

**Two scans that differ in one person, and in ten or more of another ancestry, show that person's alleles** wherever the other ancestry lacks them.

**Meanwhile.** Allow only the columns that scans need as filters.

**Shown by.** `test_people_of_another_ancestry_do_not_hide_one_person`
