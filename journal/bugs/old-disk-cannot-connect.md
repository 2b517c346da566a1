# A site on an old disk did not recover its charter

**Status.** Fixed.

**Found by.** A review of this release's fixes.

**How it showed.** It cannot connect if its own key or every coordinator's has changed since the copy. It also takes up no edition that too
few other sites have signed.

**Cause.** The site learns what it had accepted only from a coordinator, and its own signature alone could be a thief's.

**Fix.** It asks the unknown key for the charter in [an exchange](restored-coordinator-refuses-sites.md), and takes the editions that it and half of the sites besides have signed.
No code can bring back the site's own newer secret key, but the log and `doctor` now say that the old one was replaced. An edition that too few others have signed
still awaits the operator, since one stolen key could otherwise make the site accept anything.

**Cost.** None.

**Test.** `test_a_site_on_an_old_disk_follows_the_coordinators_new_key`.
