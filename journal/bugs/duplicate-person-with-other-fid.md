# Two lines for one person dropped that person

**Status.** Fixed.

**Found by.** An outside test of the clients, during this release.

**How it showed.** Ten people had a line with FID 0 and another with their IID as FID. They were left out with no notice.

**Cause.** Lines were duplicates only if both ids were equal, although neither FID names a family.

**Fix.** Those two FIDs count as none, so the scan fails and names the line.

**Cost.** None.

**Test.** `one_person_with_two_spellings_of_no_family_is_a_duplicate` in `crates/phenotypes/tests/resolve.rs`.
