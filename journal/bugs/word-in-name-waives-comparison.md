# A word such as "visit" in a column's name waives its comparison

**Status.** Fixed.

**Found by.** An outside test of [the fix for extra codes](other-codes-pass.md).

**How it showed.** One site's 2 for unknown stopped a scan with the covariate `smoker`, and passed if the column was named `visit1_smoker`. A reversed balanced trait passed as `hospital_stay`.

**Cause.** Any word for batches or centres in a name exempted the column from the polls, whatever the scan used it for.

**Fix.** A column that is used as a number is always polled on extra codes, and a trait always on its trends. A covariate with such a name is still not polled on its trends, since cases go with arrays in either direction.

**Test.** `tests/e2e/test_misread_columns.py`.

**Cost.** A site with a further batch confirms that once if batches are given to `--covar`, and not to `--cat-covar`.
