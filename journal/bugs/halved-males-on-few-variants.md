# Halved males are missed on a few variants

**Status.** Open.

**Found by.** The trials of [the check for halved males](halved-males-published.md).

**How it showed.** Males written as `0/1` were kept in most files with 30 variants of X, in over half of those
with 100 neighbouring ones, and in all with rare variants alone. A VCF or BCF then has at most a warning.
They can also be missed if they are under about a fifth of the people, in a file that has [the major allele
first](halved-males-major-first.md), or [only `DS` on a few dozen variants](females-taken-for-halved-males.md).

**Cause.** There, many females are never homozygous either, and the import does not know anyone's sex.

**Fix.** None yet. A lower limit left out the X of a sound file of females, who would have no remedy. Proposed:
compare the calls with the phenotypes' column for sex before a scan of X.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_genotype_files.py::test_halved_males_on_a_few_variants_are_not_used`, which
is expected to fail.
