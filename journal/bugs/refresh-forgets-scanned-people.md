# After a refresh and a rebuild, no set was compared with the people who had been scanned

**Status.** Fixed.

**Found by.** An outside test of the fixes for rebuilds. Release 0.3.0 has it too.

**How it showed.** A trait was held because it lacked three of another's people. The other was recorded for more people, and after a rebuild the first ran. With the old export it gave the three people's summed genotypes. Strata and a consented pair each gave one person's.

**Cause.** A rebuild replaced the stored set by one that nobody had scanned.

**Fix.** Each set is also kept as it was scanned, less the withdrawn. Once any site has edited one, new sets pass the distance check against those too, and a rebuild voids a consent whose columns come near them. A site that loses its disk after the edit has only the present set.

**Cost.** One more bit for each person and edited set, and up to three more rounds in an admission. The scans that this holds were not measured.

**Test.** `a_new_set_is_compared_with_the_people_who_were_scanned_before_a_refresh` and `a_consent_ends_once_an_edit_comes_near_the_people_who_were_scanned` in `crates/disclosure`.
