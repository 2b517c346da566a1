# One triploid call or an empty record drops a batch's dosages

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** The whole batch gets the mean at that variant.

**Cause.** One polyploid call cost the whole record, and the reason was forgotten if another file had the variant.

**Fix.** A polyploid call is missing for that person alone, in VCF, BCF and BGEN. Such records are counted, and so is an empty
record that costs somebody a dosage. Over 1% of either gives a notice.

**Cost.** Stores with such records change, and need a new freeze.

**Test.** `a_batchs_odd_records_are_counted_and_cost_nobody_else_a_dosage` and
`a_polyploid_sample_in_a_bgen_costs_nobody_else_a_dosage` in `crates/genotypes/tests/genotypes/coverage.rs`, and the case
`odd_records` in `tests/e2e/misleading_files.py`.
