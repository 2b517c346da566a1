# An excluded marker still decides its neighbours' dosages

**Status.** Open.

**Found by.** An outside test of imputation.

**How it showed.** A site of another ancestry than the panel excluded its 22 reversed markers, as the freeze's notice advises. Its frequency was still wrong by over 0.3 at 57 other variants, and by up to 0.68.

**Cause.** `ImputingWorker::open_imputer` applies `exclude` only to the imputed dosages.

**Fix.** None has been tried in the program. An excluded marker should leave the array before it is imputed.

## Known issue: Wrong answers, rank 25

**At a site that imputes, a faulty marker under `exclude` is still used to impute its neighbours, whose rows are then wrong with the status `OK`.**

**Meanwhile.** Remove such markers from the array's file itself.

**Shown by.** `test_an_excluded_marker_does_not_decide_its_neighbours_dosages`
