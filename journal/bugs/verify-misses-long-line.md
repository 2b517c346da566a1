# `verify` accepted a text export with a hidden row

**Status.** Fixed.

**Found by.** An outside test of access and exports.

**How it showed.** A line of exactly 16 MiB hid the next one from other readers. A number with 17 or more leading zeros
also passed, and pandas 2 reads it as 0.

**Cause.** A line that reached the limit was read as two, and numbers were compared only by value.

**Fix.** A line that reaches the limit is an error, and a number other than 0 may have at most 9 leading zeros.

**Cost.** None for a file that cofit wrote. A copy that spells a tiny P without an exponent is rejected.

**Test.** `tests/e2e/test_verifying.py::test_a_row_that_is_joined_to_a_very_long_line_is_noticed` and
`test_a_number_that_is_padded_until_pandas_misreads_it_is_rejected`.
