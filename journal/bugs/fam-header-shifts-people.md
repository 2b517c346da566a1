# A header in a `.fam` shifts everyone's genotypes

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** Each person gets the next one's genotypes, if the size of the `.bed` still fits.

**Cause.** The header was taken for a person, and the padding at the end of each record for the last one.

**Fix.** The import stops if the first line has a sex that is no code and that no other line has. It also stops
for any other added line, if the last person has the padding's genotype in every record, including 30 in which
few others do.

**Cost.** A first person with a unique, unusual value for sex is refused too. The message says to write 1, 2 or
0.

**Test.** `tests/e2e/test_counted_alleles.py`, and `a_fam_with_a_line_too_many_is_refused` in
`crates/genotypes/tests/genotypes/alleles.rs`.
