# A compressed VCF that lacks under a tenth of a chromosome gives no notice

**Status.** Open.

**Found by.** A review of the limits of the fixes to input files.

**How it showed.** The site adds nothing to those variants, and only `N_CALLED` shows it.

**Cause.** A file that was compressed after it was cut has an end mark, and sound sites lack stretches of several
percent too.

**Fix.** None yet. A limit of 2% for uncompressed files [raised a false alarm](whole-vcf-called-cut.md), and here there
would be no remedy to silence it but to `exclude` the stretch. No rule can be exact: a file that was cut after a record and then compressed has the same
bytes as the sound file of a site that lacks the last variants. A cut inside the compressed data is a different case, which the end mark shows.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_genotype_files.py::test_a_compressed_file_that_lacks_its_last_variants_gives_a_notice`, which
is expected to fail.
