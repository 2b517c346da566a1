# Halved males are missed on a few variants

**Status.** Fixed.

**Found by.** The trials of [the check for halved males](halved-males-published.md).

**How it showed.** Males written as `0/1` were kept in most files with 30 variants of X, in over half of those
with 100 neighbouring ones, and in all with rare variants alone. A VCF or BCF then has at most a warning.
They can also be missed if they are under about a fifth of the people, in a file that has [the major allele
first](halved-males-major-first.md), or [only `DS` on a few dozen variants](females-taken-for-halved-males.md).

**Cause.** There, many females are never homozygous either, and the import does not know anyone's sex.

**Fix.** Before it plans a scan that uses X, a site compares the sexes in its phenotypes at up to 256 evenly spaced variants of the haploid part of X. It declines
if one sex is heterozygous and hardly ever homozygous, and has at most 0.7 of the other's dosages, by five standard deviations. The test is on
people's totals, so linkage cannot inflate it. It reads the store, so it also covers earlier imports, but not a scan that is already planned.
[Without a column for sex](halved-males-without-sex.md) the bug remains.

**Cost.** Planning the first scan of X after a start or a change of data reads those variants. The analyst learns one fact about the site, which no choice of model changes.

**Test.** `tests/e2e/test_halved_males.py`, and the unit tests in `crates/qc/src/halved_males.rs`.
