# `verify` accepted a bgzipped file that hid rows from htslib

**Status.** Fixed.

**Found by.** An outside test of the fixes to `verify`.

**How it showed.** An empty block claimed a size that also covered the block of the strongest hit. The file verified,
while `bgzip` and `tabix` stepped over that row with no warning.

**Cause.** `verify` read the file as plain gzip, which ignores the size in a BGZF block's header.

**Fix.** If a file begins as BGZF, each of its blocks must have the standard header and end exactly where that says
(`crates/report/src/export/bgzf.rs`). Plain gzip, which htslib reads as such, passes as before.

**Cost.** A file that begins as BGZF and goes on as plain gzip is rejected. The speed was not measured.

**Test.** `tests/e2e/test_verifying.py::test_a_bgzf_block_whose_size_hides_a_row_from_htslib_is_rejected`.
