# The search for signals gives up at strong loci, and after a withdrawal

**Status.** Fixed.

**Found by.** A trial of a whole paper as a new user.

**How it showed.** Four of 11 LDL loci had no sets, among them three of the four strongest. After a withdrawal and a rebuild, no earlier scan could be fine-mapped. A signal was listed with its unconditioned p of 0.08, and nothing said which scan had its conditional rows. GWAS-SSF lacked `INFO`, and the sex of a women's scan.

**Cause.** One withheld row in any step stopped the locus, and every step needed the very data of its scan.

**Fix.** [The search goes on, and flags what it lacks](../finishing-fine-mapping.md).

**Test.** `tests/e2e/test_fine_mapping.py`, `tests/e2e/test_unfinished_loci.py` and `test_ssf_has_the_imputation_quality_and_the_sex_of_a_stratum`.
