# Two ordinary scans gave one man's Y chromosome

**Status.** Fixed.

**Found by.** An outside test of the guards.

**How it showed.** Height was scanned in everyone, and then prostate cancer, which one man lacked. Nothing was held, and the allele counts differed by his own call at 200 of 200 variants on Y.
The tester's script later stopped showing it, but only because it declared no sex, without which Y is no longer imported.

**Cause.** The distance check compared who is analysed, and the scans differ in all the women. Women have no calls on Y.

**Fix.** If a scan tests variants beyond X, each site reads 64 of them to find who has calls on Y. The distance check is then applied again among those people, against the scans that went beyond X too.
There, a difference at only one or two sites is held too.

We first took for Y every variant that a tenth of some site lacks. An outside test defeated that with cohorts of one sex, and with a batch that lacked MT. The first variants after X now decide.
A further column in every scan would have changed all fingerprints, and held scans of the autosomes.

**Cost.** Nothing if the list has no Y. Otherwise an admission takes up to five more rounds, and a hold covers the whole scan, which runs at once with `--region 1-22,X`.
A variant that only one batch has is not treated like this.

**Test.** `test_a_trait_that_one_man_lacks_is_held_only_for_its_rows_on_y`.
