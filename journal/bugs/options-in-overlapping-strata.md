# Two strata could differ by one carrier among cases, or by one site's term of heterogeneity

**Status.** Open.

**Found by.** [A review of the optional analyses](../review-of-optional-analyses.md#leaks).

**How it showed.** `--case-freq` in everyone and in women showed that one of 15 male cases was a carrier. Two scans' `HET_Q` differed by one site's term.

**Cause.** Each scan withholds its own small counts, but nobody counts within the difference of two.

**Fix.** `--case-freq`, `--coding` or `--heterogeneity` is held if it has run on [a version](few-people-in-other-differences.md) of the trait. Men and women both pass, and everyone and women do not. Scans that differ by whole privacy groups have their own rule.

Homozygotes do not depend on the trait, so `--coding` is also held if it has run on any trait of other people, unless each of the two scans has ten people whom the other lacks.
The difference is then no count of anybody's homozygotes. Three scans still combined: an outside test found the men's withheld homozygotes as the young plus the old less the women.
So the rule now applies to families of nearly disjoint strata too, of which one set is the simplest. No family may have all but a few people of another scan.
The union of all earlier scans would have been simpler, but on paper a few incomplete traits cover everybody. The families can be exponentially many, so each two strata start one, and only the latest 48 distinct strata take part.
The count that `--info` gives of hard calls is a stated limit, and has no such rule.

**Cost.** A second model of a trait with one of these options needs an approval and the sites' consent, unless it has the same people. It runs at once without the option.
Once a complete trait has had `--coding`, every other set of people needs one approval for it. So does a stratum of a second way of dividing a trait's people. Scans without `--coding` are not affected. In the `workload` example, three traits in four are incomplete.

**Test.** `test_an_option_runs_in_men_and_in_women_and_is_then_held_in_everyone`. It replaces the two tests that computed the leaks, since their second scans no longer run.
Other traits have `test_a_coding_is_held_on_another_trait_only_if_one_has_all_the_people_of_the_other`, and strata have `test_some_strata_do_not_give_the_homozygotes_of_another`.
`test_many_other_strata_do_not_hide_the_three_that_give_a_fourth` is expected to fail.

## Known issue: One person's data, rank 70

**With `--coding` in over 48 strata, three can give the few homozygotes of a fourth,** as the young plus the old less the women do. Only the latest 48 are combined. Nothing says who they are.

**Meanwhile.** Use `--coding` with one way of dividing people.

**Shown by.** `test_many_other_strata_do_not_hide_the_three_that_give_a_fourth`
