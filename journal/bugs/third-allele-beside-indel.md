# A third allele beside an indel is counted where nothing shows which allele is REF

**Status.** Open. The cases that the files can settle are fixed.

**Found by.** A review of [the fix for split indels](split-indel-third-allele.md).

**How it showed.** The site has `A>AT` and `A>G`, and the list has `AT>A`. Copies of G counted as A. So did those of a deletion beside an insertion
in a file without one order of alleles, and any third allele [at a site that imputes](panel-third-allele.md).

**Cause.** A SNP and an insertion after it can be on one haplotype, and cofit has no reference genome to say which allele is REF.

**Fix.** In a file that has every SNP the other way round from the list, the SNP's record shows that REF is first. The dosages then show whether
the SNP is apart from the indel or shares its haplotypes, and the copies that are on REF's haplotypes are subtracted. If they leave it open, the
variant is left out with a notice. Without one order, an indel with another first allele is now subtracted too, if the dosages show it.

These cases remain, all only where the list has the genome's REF as its ALT:

- A SNP beside an indel, in a file or panel without one order, or on the other strand. A sound BED that has a major deletion first, with a SNP on its haplotypes,
  has the same alleles and dosages. Subtracting would spoil that file, and a notice would be a false alarm there.
- A file or panel that has REF last like the list, since it cannot be told from one where both have it first.
- [Weak evidence](split-indel-weak-evidence.md) in a BED or a BGEN, or for an indel with another first allele in a file without one order.

Proposed: make the list's REF the genome's, after which nothing needs subtracting.

**Cost.** Where the list has REF last, a site can lose a rare indel whose carriers all have the SNP, with a notice.

**Test.** `tests/e2e/test_split_indels.py` and `split_indels_are_subtracted_only_from_the_genomes_ref` in `crates/genotypes/tests/genotypes/alleles.rs`.
`tests/known_issues/test_genotype_files.py::test_a_snp_beside_an_indel_is_not_counted_in_a_file_without_one_order` is expected to fail.
