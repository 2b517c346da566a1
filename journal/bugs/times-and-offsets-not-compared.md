# A site's times and offsets are not compared with the others'

**Status.** Open.

**Found by.** An outside test of the models.

**How it showed.** One site gave calendar years under `--time`, where the others gave lengths of follow-up, and all 150 rows were wrong. One site's offsets with the wrong sign gave the null variants a mean chi-square of 1.11. Neither had a notice.

**Cause.** The comparison of columns covers only the trait, the shared covariates and the filters' columns.

**Fix.** None has been tried in the program. Times should be compared in their origin but not in their unit, which changes no row. Each site can check by itself that its trait rises with its offsets.

## Known issue: Wrong answers, rank 14

**A Cox scan's rows are wrong if one site's `--time` is a calendar year and not a length of follow-up, and offsets of the wrong sign inflate a scan.** Neither gets a notice.

**Meanwhile.** Give times a range in [the dictionary](../../docs/preparing-data.md#the-dictionary), and make offsets from the same file that cofit reads.

**Shown by.** `test_a_calendar_year_is_not_taken_for_a_length_of_follow_up`, `test_offsets_of_the_wrong_sign_are_not_used`
