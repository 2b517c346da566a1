# One failed step blocks `--stepwise` for every locus

**Status.** Fixed.

**Found by.** An outside test of the further analyses.

**How it showed.** All carriers of a Cox lead had the event. Its step failed each time, and no locus was written.

**Cause.** A failed step counted as something that the analyst could settle.

**Fix.** It leaves its own locus unfinished, as a refused one does.

**Test.** `test_a_lead_whose_carriers_all_have_the_event_does_not_block_other_loci`.
