# A third allele of a split indel is counted

**Status.** Fixed.

**Found by.** A review of the limits of the fixes to input files.

**How it showed.** The site has `A>AT` and `A>ATT`, and the list has the alleles the other way round, as `AT>A`. Copies
of ATT count as A. By reading, a site that imputes also counts the third allele of a panel's split SNP, where the list
has REF as its ALT.

**Cause.** Split indels do not show that they were one record. Two at one position can also be on one haplotype, or be
each other's mirror.

**Fix.** Where an indel's first allele is counted, the dosages of the other indels at its position decide. Nobody has three alleles, so each
place of the genome's REF rules out some pairs of dosages. The import subtracts if they show that REF is first, reads the record singly if they show that it
is not, and otherwise leaves the variant out with a notice, [if the file states REF](split-indel-weak-evidence.md). [Some cases remain](third-allele-beside-indel.md).

**Cost.** The importer's revision is 4, so stores are imported again, and give a notice if their files are gone. A VCF, BCF or PGEN without one order
of alleles can lose an indel beside a very rare one, with that notice.

**Test.** `split_indels_are_subtracted_only_from_the_genomes_ref` in `crates/genotypes/tests/genotypes/alleles.rs`.
