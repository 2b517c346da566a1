# Stores that an earlier release got wrong stayed in use

**Status.** Fixed.

**Found by.** The project's own review; an outside test of upkeep then showed it.

**How it showed.** After an upgrade from 0.1.0, 673 of 724 rows differed from those of a new import, by up to 0.48, with no
notice.

**Cause.** Only `cofit import` replaced such a store.

**Fix.** A node imports again any store that an earlier release wrote. If the files are gone, nothing can check the store: it
stays in use, with a notice on every scan if 0.1.0 wrote it.

**Cost.** Every site imports or imputes once more at the upgrade, and is away for that long.

**Test.** `test_the_stores_are_imported_once_more_and_give_the_same_rows` and
`test_new_scans_run_on_a_store_whose_files_are_gone`, in `tests/upgrade/test_stored_formats.py`.
