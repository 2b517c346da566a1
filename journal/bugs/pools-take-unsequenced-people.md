# People who were never sequenced count as non-carriers in pools

**Status.** Fixed.

**Found by.** An outside test of the gene tests and their inputs.

**How it showed.** A site had exomes of mostly cases, and imputed genotypes of everybody with one rare variant in each gene. All ten null genes were significant.

**Cause.** Any file with a record of a pool's variant gave all its people a dosage in that pool.

**Fix.** Only sequenced files supply pools, and only in the genes that their batch covers. Somebody without any call in a gene is missing too. [The design](../absent-variants.md) has the rule.

**Cost.** A site that has annotations without `absent = "ref"` loses its pools, with a notice.

**Test.** `an_exome_beside_an_imputed_file_fills_only_the_pools_of_its_own_people`, `a_panel_has_no_pools_in_other_genes` and `people_without_a_call_in_a_gene_of_a_merged_file_have_no_pool` in `crates/genotypes`.
