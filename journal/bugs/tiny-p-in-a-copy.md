# A text copy of a Parquet export did not verify if a `P` was under 1e-300

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** The example's `hits.tsv` failed `verify --filtered` with "P is 0.0, but the sites signed 2.7e-847".

**Cause.** Text had to spell such a `P` as cofit does, although the Parquet export holds only the nearest double.

**Fix.** Text may also have that double. Any other number that would be read as zero is still rejected.

**Cost.** None. `LOG10P` is checked as before.

**Test.** `a_tiny_p_may_be_written_as_its_double` in `crates/report/src/export/compare.rs`.
