# One halved male costs an imputing site all of X

**Status.** Fixed.

**Found by.** An outside test of the fixes to input files.

**How it showed.** One man among 510 people was written `0|1`, and X was imputed for nobody.

**Cause.** The threshold of a warning had become that for leaving X out.

**Fix.** X is left out from five such people and 1%, as in an import. With fewer, their own calls on X are treated as
missing, with a notice.

**Cost.** Those people's dosages on X come from the panel alone.

**Test.** `test_one_halved_male_costs_only_his_own_calls_on_x` in `tests/e2e/test_array_coverage.py`.
