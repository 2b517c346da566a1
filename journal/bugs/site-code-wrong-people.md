# A site with a coded covariate recomputed a separation for the wrong people

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** Three of about 560 hostile cohorts had another `N` than exact arithmetic gives. Each had two covariates with undeclared codes such
as 9999999, and others that separate people. In one, a site's 108 separated people stayed in the fit, and `BETA` was -1.285 instead of -0.896, with the
status `OK`. The others had six people too few and one too many, and the right `BETA`. The second cohort is wrong with only one of its codes too.

**Cause.** A site recomputes its own part of a separating direction, and used the coded covariate for that even where the direction does not need it.
A coefficient that moves the others by only 1e-9 to 1e-7 then decides who of the coded people is left out. It went wrong in three ways.

- The coefficient cancelled the moves of two coded cases, and moved three coded controls instead. That direction does separate, so the check passed.
  The two cases stayed, and the covariate that separates them was then dropped as collinear with the code. So no later search found them, or the rest of their site.
- The coefficient moved six coded controls who are not separated. The moves that contradict it were so small that they were lost in rounding.
- A coded person's move was in doubt, and [the second opinion](coded-people-stay-in-n.md) was rejected, because a trace of a shared code moved somebody
  back by more than 1e-8. That person's covariate was then dropped as collinear too.

**Fix.** A site recomputes the direction without its covariates that have an extreme value, which is one 10,000 times as far from the median as is usual.
It uses that direction unless it moves somebody back by more than 1e-8 and by more than ten times as much as the full one. Otherwise it does as before.
The sites check the result as they did, and search again among the remaining people with all covariates.

**Cost.** A site with such a covariate recomputes each direction once more. The time was not measured. One cohort that had lost a person now fails as
"cannot be fitted accurately". An unfinished scan whose people change with the upgrade cannot go on, and must be submitted again.

**Test.** `test_a_code_in_a_site_covariate_changes_nobodys_separation` in `tests/e2e/test_separation.py`. The null fit alone was compared with exact
arithmetic on 3,701 cohorts with codes, six of which were chosen because they had gone wrong. The fix corrected nine of the 14 with the wrong people, made one
fail, and changed no other result. The other four have [another cause, which is open](coded-people-left-out.md). None of about 230 cohorts on real clusters had a wrong row.
