# Levels are compared with the last if the first has nobody

**Status.** Fixed.

**Found by.** An outside test of the analyses.

**How it showed.** With no case in the lowest tenth of a score, the ninth got an odds ratio of 0.44 (p 4e-5), which was against the highest.

**Cause.** Without the first level, the last dummy column is collinear and is dropped. The terms were still named by the planned levels.

**Fix.** The plan records which levels have nobody with weight, from totals that the null fit has opened already. `level_terms` takes the first level that has people as the reference, computes the contrasts with it, and names it.
Where a level is collinear for another reason, or an earlier release made the plan, the terms name all the levels that share the coefficient of zero.

**Test.** `test_a_reference_level_without_people_gives_way_to_the_next`, `a_term_names_any_reference_but_the_first_level`.
