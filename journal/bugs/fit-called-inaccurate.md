# A scan could fail as "cannot be fitted accurately" although a fit exists

**Status.** Fixed.

**Found by.** The generated cohorts of the fix for [separation](separation-missed.md).

**How it showed.** It happened to 7 of 400 cohorts that each had a code for missing values beside other covariates that separate people.

**Cause.** The code's rounding left the search for separation undecided, in four ways. A site's own columns are mixed with the code, and
lose digits. The shared columns kept the errors of every earlier step. The coded people magnify a step's error, and so seemed to move against their
status. And a direction with a trace of a shared code in it failed the sites' last check.

**Fix.** The allowance for rounding is unchanged, since a larger one could take a code for separation. A search that has no answer is repeated instead.
The second search computes its columns afresh at each step. It also measures how far out a person must be for a move back not to count, where the
first assumes the worst. After that, each shared covariate is left out in turn, because whatever separates people without it also does so with it.
A site does the same with its own covariates. The pooled search never leaves out a site covariate, since the difference of its totals could be one site's own.

**Cost.** A scan that would have failed takes about 200 more small rounds for each further search, and [reveals their totals](../../docs/protocol.md).
Other scans take the same rounds as before. A scan still fails if no search has an answer.

**Test.** `test_a_code_beside_covariates_that_separate_people` in `tests/e2e/test_separation.py`. Its reference solves the linear programme in exact
arithmetic, because scipy's solver failed or erred on about one such cohort in twelve.
Of 2,400 fresh cohorts with a code, 2,399 kept exactly the people that it keeps. [One failed](only-case-has-a-code.md) for another reason.
Each of those cohorts had one coded covariate. With two, or with larger codes, [some scans still fail, and a few lose people](coded-people-left-out.md).
