# `meta` combined a file with another scale or opposite signs

**Status.** Fixed.

**Found by.** An outside test with other tools' files.

**How it showed.** BOLT-LMM's file of a binary trait gave a `BETA` of 0.038 for 0.430, and a file in mmol/L gave 0.11 for 4.49, without a notice.

**Cause.** The only check needed the file's `N` and frequencies, gave a mere notice, and said nothing when it could not run. Nothing compared the effects.

**Fix.** The scans supply missing frequencies, and the effects are compared at the loci where both sides have one. A systematic fault of sign or scale stops the command,
and an unchecked scale gets a notice. We did not regress on all of the scans' hits, since a cohort that truly lacks their effects would look like another unit.

**Cost.** One more pass over the inputs. A cohort whose trait truly has over twice the deviation is refused, unless three loci agree in size.

**Test.** `tests/e2e/test_meta_models.py`, and `test_a_file_that_would_give_wrong_rows_is_refused` in `tests/e2e/test_meta.py`.
