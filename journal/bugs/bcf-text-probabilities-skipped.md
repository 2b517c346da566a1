# A BCF whose GP or HDS is text gives hard calls

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** The same file as a VCF gives dosages.

**Cause.** A field of the wrong type is skipped. This comes from reading the code.

**Fix.** None yet. Proposed: fail, as for DS.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_genotype_files.py::test_a_bcf_with_probabilities_as_text_gives_their_dosages`, which
is expected to fail.
