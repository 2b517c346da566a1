# Two ordinary scans gave one man's Y chromosome

**Status.** Fixed.

**Found by.** An outside test of the guards.

**How it showed.** Height was scanned in everyone, and then prostate cancer, which one man lacked. Nothing was held, and the allele counts differed by his own call at 200 of 200 variants on Y.
The tester's script later stopped showing it, but only because it declared no sex, without which Y is no longer imported.

**Cause.** The distance check compared who is analysed, and the scans differ in all the women. Women have no calls on Y.

**Fix.** The distance check is applied again among the people who have calls, by [the rule for batches](one-person-of-a-batch.md). There, a difference at only one or two sites is held too.

We first took for Y every variant that a tenth of some site lacks. An outside test defeated that with cohorts of one sex, and with a batch that lacked MT. Then the first variants after X decided, which missed batches.
A further column in every scan would have changed all fingerprints, and held scans of the autosomes.

**Cost.** A hold covers the whole scan, which runs at once with `--region 1-22,X`.

**Test.** `test_a_trait_that_one_man_lacks_is_held_only_for_its_rows_on_y`.
