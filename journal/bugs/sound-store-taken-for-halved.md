# After an upgrade, a site declined scans although its halved X had been left out

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** An importer of revision 3 had left a halved X out, and the site had removed its files. After the upgrade the site declined every scan
that included X.

**Cause.** The check for stores that kept a halved X applied to every revision but the newest, which had just become 4.

**Fix.** It applies only to revisions under 3.

**Cost.** None.

**Test.** `tests/upgrade/test_earlier_halved_males.py`.
