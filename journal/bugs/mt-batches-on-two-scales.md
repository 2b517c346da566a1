# Batches on two scales of Y or MT are not noticed in a file without calls

**Status.** Open.

**Found by.** An outside test of [an earlier fix](y-and-mt-halved-without-calls.md).

**How it showed.** One file with `DS` and no `GT` had 40 variants of MT, from 0 to 1 for half of the people and from 0 to 2 for the others. The first half counted half,
in 40 rows with the status `OK` and with no notice. With 100 variants, the site left MT out.

**Cause.** One `DS` above 1.5 shows the diploid scale for the whole file. It is doubted only if over 5% of the people have ten values near 1 and none above.

**Fix.** None yet. A lower limit would cost sound files their chromosome, since heteroplasmy and uncertain imputation also give some values near 1 on the diploid scale.
No such limit has been tried on real data.

**Cost.** None so far.

**Test.** `tests/known_issues/test_dosages.py::test_batches_on_two_scales_of_mt_are_not_used`, which is expected to fail.
