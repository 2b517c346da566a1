# plink2's missing category becomes a level

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** With a file from `plink2 --write-covar`, `--cat-covar batch` analysed 2,886 people for 2,777, without a notice.
`--keep-if batch!=a` kept those people too.

**Cause.** plink2 writes `NONE` for a missing category, which was read as any other label.

**Fix.** `NONE` can also be a true label, so a scan whose rows depend on its meaning fails until the site declares it in `recode.txt`.

**Cost.** A site with a true label `NONE` must declare it once. A site that had it as a level in earlier scans may need a rebuild.

**Test.** `plink2s_missing_category_must_be_declared_where_its_meaning_matters` in `crates/phenotypes/tests/resolve.rs`.
