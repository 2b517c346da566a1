# A file of indels alone has mirrored indels exchanged

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** `AT>A` is read as the list's `A>AT`.

**Cause.** A file without SNPs has no orientation, so its indels match in either order. This comes from
reading the code.

**Fix.** None yet. Proposed: take the orientation from the site's other files.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_genotype_files.py::test_a_file_of_indels_alone_keeps_mirrored_indels_apart`, which is
expected to fail.
