# `verify` rejected pandas' plain copy of a Parquet export

**Status.** Fixed.

**Found by.** An outside test of the fixes to `verify`.

**How it showed.** `pandas.read_parquet(FILE).to_parquet(COPY)` gave a file that failed with "a column is not of the type
that cofit writes", although a copy with the same values is promised to pass.

**Cause.** pandas turns a column of counts into doubles if one is missing, and `verify` wanted integers.

**Fix.** A count may be stored as a double, which must equal it exactly.

**Cost.** None.

**Test.** `tests/e2e/test_verifying.py::test_a_parquet_file_that_was_only_rewritten_verifies[floats]`.
