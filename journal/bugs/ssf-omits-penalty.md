# A GWAS-SSF export does not say that some rows are penalised

**Status.** Fixed.

**Found by.** An outside test of [the log-F fallback](../log-f.md).

**How it showed.** 63 of a scan's 119 estimates were `LOGF`. TSV, Parquet, Python and the report said so, but neither the GWAS-SSF file nor its metadata did.

**Cause.** The format has no column for the method, and `author_notes` listed only options that differ from the defaults.

**Fix.** `author_notes` counts the rows of each penalty. Only the other formats say which rows those are.

**Cost.** One more pass over the rows in memory, which was not timed.

**Test.** `ssf_metadata_count_the_penalised_rows` in `crates/report`.
