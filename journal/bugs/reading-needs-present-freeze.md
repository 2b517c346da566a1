# A look-up failed between an amendment and the next freeze

**Status.** Fixed.

**Found by.** An outside test of the analyst's commands.

**How it showed.** Once the charter had gained a site, `lookup` and a repeated `study submit` said to run `cofit freeze`, which can take weeks.

**Cause.** Both asked for the freeze that new scans get, and there is none in that time.

**Fix.** `lookup` takes the last freeze that was made. Whatever only compares a freeze with the present one uses `Analyst::is_present_freeze`,
which does not fail for the lack of one.

**Cost.** None.

**Test.** `tests/e2e/test_after_changes.py`.
