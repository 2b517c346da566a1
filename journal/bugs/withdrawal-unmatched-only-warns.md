# A withdrawal that matched nobody only warned, or was forgotten

**Status.** Fixed.

**Found by.** An outside test of a consortium's upkeep.

**How it showed.** A mistyped entry gave a warning beside rows that included the person. An entry that was off the list stopped
matching when the same people were imported as FID and IID instead of `FID_IID`, with no warning.

**Cause.** Only the entry's text was remembered, and only listed entries were compared with the samples.

**Fix.** The record keeps how many samples each entry has named. The site waits while an entry has an unknown id or names fewer
than it did, until the operator confirms that entry or has it forgotten. `FID_IID` now matches both ways.

**Cost.** One unknown id stops all of a site's scans until its operator acts. The record has a new format. An entry that 0.2.0
remembered, which is off the list and matches nobody, must be confirmed once.

**Test.** `tests/e2e/test_withdrawals.py` and `crates/phenotypes/tests/withdrawals.rs`.
