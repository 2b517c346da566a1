# A file of indels alone has mirrored indels exchanged

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** `AT>A` is read as the list's `A>AT`.

**Cause.** A file without SNPs had no order of alleles, so its indels matched in either order.

**Fix.** It takes the order of the site's other files of its format, unless most of its own indels contradict
that. With no such file, a VCF, BCF or PGEN is taken as it stands, and a BGEN or `.bed` is judged by its indels.
Indels that go against the order are left out, with a warning if the order was only assumed or if over 5% do.
Files that are ordered by frequency still match in either order.

**Cost.** Such a file is listed twice. The time was not measured.

**Test.** `tests/e2e/test_counted_alleles.py`, and `a_file_of_indels_alone_has_the_order_of_the_other_files` in
`crates/genotypes/tests/genotypes/alleles.rs`.
