# Offsets come from REGENIE's old folder

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** After another run of REGENIE there, a scan uses another trait's predictions.

**Cause.** The absolute path in the list won over the file beside the list.

**Fix.** The file beside the list is used if the two are the same, if the other has gone, or if the list in REGENIE's
folder now gives that file to another trait. If they differ for any other reason, either may be the stale one, so the
scan fails and says how to name the right one. It also fails if there is no copy and the listed file has become another
trait's. One file beside the list never stands for two listed files of the same name.

**Cost.** Where both files exist, each reading of the offsets hashes both. That was not measured, and a list with plain
file names avoids it.

**Test.** `tests/e2e/test_doubtful_phenotypes.py::test_offsets_do_not_come_from_the_folder_that_they_were_copied_from`,
and the unit test in `offsets/list.rs`.
