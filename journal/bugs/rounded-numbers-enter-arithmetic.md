# Rounded numbers enter arithmetic

**Status.** Fixed.

**Found by.** An outside test of the analyses.

**How it showed.** Mendelian randomisation missed two-stage least squares by 2.9e-5. Six digits of a chi-square of 130,000 moved a `PIP` from 0.29 to 0.37.

**Cause.** The ratio was of two estimates that had been rounded as rows are, and a set's odds are exponential in the chi-square.

**Fix.** A fit keeps the plan's unrounded estimates for all arithmetic. A chi-square of 10,000 or more keeps two decimals, up to nine digits.
We first thought of (`BETA` / `SE`)², but `SE` can have only five digits. The new step is still a hundred times that of a row at the genome-wide threshold, so it shows no more of one person.

**Test.** `test_an_exposure_in_small_units_loses_no_digits`, `each_column_keeps_its_digits`.

**Cost.** A byte or two in such rows. Scans of earlier releases keep their six digits.
