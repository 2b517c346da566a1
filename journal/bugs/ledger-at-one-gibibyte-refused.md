# A sound embedded ledger that was stopped at 1 GiB did not start again

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** Every start said that the file was cut short, while the check and a repair passed.

**Cause.** [The check for a part-copied file](part-copied-ledger-opened.md) wanted every page in the file or the log. SQLite never
writes the page at 1 GiB. No release had this bug.

**Fix.** That page is excused.

**Cost.** None.

**Test.** `a_ledger_that_has_just_passed_one_gibibyte_is_not_called_cut_short` in `crates/ledger`.
