# Two scans could differ in one person of a covariate's level

**Status.** Open for a numeric covariate whose common value is not 0, 1 or 2, and otherwise fixed. By reading, every earlier release has it.

**Found by.** An outside test of the privacy guards, in two forms.

**How it showed.** A study scanned LDL with and without `statin`, in everybody and from age 45. One of the 586 younger people took a statin, and the four exports gave 93% of that person's genotypes.
Two fits with `--cat-covar ethnicity`, in everybody and under age 70, gave the diagnosis of one level's only older person. Nothing was held if the covariate was registered, was coded 1 and 2, or had that level as its reference.

**Cause.** A registered covariate was compared only over everyone. The others were compared by their raw values, in which only zeros cancel, and a reference level has no column.

**Fix.** Each level is [a set of people](../sets-of-people.md). [The distance check](../../crates/disclosure/src/checks/levels.rs) compares it with the same level in every earlier scan that had the covariate, among everybody and in each class of variants. Where only whole sites lack a variant, the later scan withholds the row instead.
The history needs nothing new, since an earlier scan's recipe names its covariates.

**Cost.** See [the measurements](../sets-of-people.md#cost). Two scans that adjust for sex are now held if they differ in one to nine men, which is likely if they differ in under twenty people.

**Test.** `a_level_differs_in_nobody_or_in_ten_people_between_two_scans`, `the_reference_level_is_compared_too`, `a_level_is_also_compared_among_the_people_who_have_calls` and `test_two_rows_do_not_differ_in_one_user_of_a_drug_where_two_sites_lack_the_variant`.

## Known issue: One person's data, rank 85

**Four scans can give one person's genotypes through a registered covariate of three values or more,** if all the others by whom their people differ have one value, and that is not 0, 1 or 2. The sites would have to agree on that value. Levels are also not compared between two names of a covariate.

**Meanwhile.** Give such a covariate with `--cat-covar`.

**Shown by.** `test_two_scans_do_not_differ_in_one_person_with_another_grade`
