# A rotated key still worked at a site from which its replacement was withheld

**Status.** Fixed.

**Found by.** A review of [the charter's design](../charter-history.md).

**How it showed.** A site took offers from both of another site's keys until a coordinator showed it the new key's endorsement. A coordinator could withhold that for good
while scans went on, and later use the old key.

**Cause.** The new key counted without the endorsement that retires the old one.

**Fix.** A site accepts exactly one key of each other site. To run any job of the two, a coordinator must retire the old key first. One that keeps them apart altogether
still cannot be told from a rotation that has not finished, since sites hear of each other only through others. A deadline would end slow but sound rotations.

**Cost.** If sites finish a rotation on another branch than the coordinator's, scans wait until they have switched branches.

**Test.** `a_site_never_accepts_both_keys_of_another` in `testing/attacks`.
