# Men who are diploid beside haploid ones are read as women

**Status.** Fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** minimac4 4.1.2 wrote 95 haploid men among 500 people as diploid. All 400 rows on X were wrong, by up to 0.018.

**Cause.** Once anybody had a haploid call, everybody else counted as female. Arrays were read by the same rule.

**Fix.** Sex comes only from a file that states it, or from a declaration. Without one, X and Y are set aside, and the warning names the line to add. An array with haploid calls stops instead, so that an upgrade cannot replace its store by one without X. Comparing ploidy with the phenotype file was rejected, since no column there is known to be the sex.

**Cost.** A sound VCF with haploid men needs one declaration. The importer's revision is 8, so each store is compared with its files again.

**Test.** `neither_ploidy_nor_a_header_makes_a_halved_man_a_woman` in `crates/genotypes/tests/genotypes/ploidy.rs`.
