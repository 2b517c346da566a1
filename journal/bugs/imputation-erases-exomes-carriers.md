# An imputed file erased an exome's carriers

**Status.** Fixed.

**Found by.** An outside test of the gene tests.

**How it showed.** Where imputation missed 40% of a rare variant's carriers, the import failed the test `duplicates`. After a waiver, `ALT_FREQ` was 0.59 of the exome's, and the causal variants' mean `LOG10P` fell from 12.4 to 6.8.

**Cause.** A sequenced call and an imputed dosage counted as equals, so both were dropped if they differed.

**Fix.** The sequenced call stays. The two kinds are still compared for each person, which finds exchanged ids. Where the sequenced file has no record, the imputed dosage is used, as before.

**Cost.** One discordant record between the two kinds no longer fails a test.

**Test.** `an_exome_keeps_the_carriers_that_imputation_missed` in `crates/genotypes`.
