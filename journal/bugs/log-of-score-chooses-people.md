# The logarithm of a score chooses people

**Status.** Fixed.

**Found by.** Outside tests of the privacy guards and of the analyses.

**How it showed.** A fit with the covariate `log(PGS1)` kept exactly the 1,509 of 3,000 people whose score was positive, although `--keep-if 'PGS1>0'` was refused.

**Cause.** The rule listed the places where a score may not stand, and a logarithm is missing at or below zero.

**Fix.** [The rules for scores](score-shows-withheld-variant.md) list the forms that may pass: the score itself, its ranks and its deciles. They name every option of a model, so a new one does not compile until it is judged.

**Cost.** None beyond those rules'.

**Test.** `test_a_score_is_no_other_coding_or_condition` in `tests/e2e/test_score_rules.py`.
