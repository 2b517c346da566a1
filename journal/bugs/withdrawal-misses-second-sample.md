# Somebody who withdrew was analysed under another spelling of the id

**Status.** Fixed.

**Found by.** An outside test of the inputs.

**How it showed.** Twelve people were in two batches, as `p_p` in a VCF and as `p` in a PGEN. They were on the list, and a scan analysed them all with no notice. `001234` beside `1234` did the same.

**Cause.** An import joins files by the exact IID, so each person was two samples. The list stopped at the first spelling that matched, and the phenotypes went to the other.

**Fix.** An entry also withdraws each sample whose id is another spelling of one that it names, unless their FIDs differ. Taking every sample with the same ending was rejected, since pedigrees number their members `1_1`, `2_1` and so on.

**Cost.** If `7` and `007` are two people without FIDs, one's withdrawal leaves out both, with the usual warning.

**Test.** `an_entry_withdraws_a_person_under_each_spelling_of_the_id` in `crates/phenotypes`.
