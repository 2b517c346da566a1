# Four scans leave one person at the sites that carry a variant

**Status.** Open.

**Found by.** An attack on [the rules for rows](../rules-for-rows.md).

**How it showed.** Three scans of unrelated traits left out a set of people, another set, and both with one more person. Each also left out 40 other people at two sites that hold the variants and carry none. With the scan of everyone, they gave that person's genotypes.
Release 0.4.0 withheld these rows if the two sets were at one site, and published them if they were at three.

**Cause.** Carrying sites are counted for pairs of scans. What a combination of several leaves is counted only among the sites whose files hold the variant.

**Fix.** None is built. A remainder that has under ten people at some site could become a `CloseDifference`, as a pair's does.

**Test.** `test_four_scans_do_not_leave_one_person_among_the_carrying_sites` in `tests/known_issues/test_differences.py`.

## Known issue: One person's data, rank 36

**Four scans can leave one person, and people at sites that hold a variant but do not carry it.** The rows then give that person's genotype.

**Meanwhile.** Allow only the columns that scans need as filters.

**Shown by.** `test_four_scans_do_not_leave_one_person_among_the_carrying_sites`
