# The withdrawal `0 IID` also withdraws ids that end in `_0`

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** Those people were left out of every scan, with a warning.

**Cause.** The end of an id counted as the IID of `FID_IID`, so the line was read as two ids.

**Fix.** A lone 0 is never such an end, since PLINK allows no IID of 0.

**Cost.** An entry that is only `0` now makes the site wait, as any unknown id does.

**Test.** `plinks_family_0_is_not_the_end_of_an_id` in `crates/phenotypes/tests/withdrawals.rs`.
