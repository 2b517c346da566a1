# A resume under a new key was declined with a remedy that did not work

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** The owner cancelled, rotated her key and resumed while one site had yet to accept the rotation. The
scan's reason told her to resume it. No release had this.

**Cause.** The site could not verify the resume, and its reason named only the cancel.

**Fix.** While an amendment awaits its decision, the site says so, and names `cofit charter accept`. The scan goes on
once it has accepted.

**Cost.** None.

**Test.** `test_a_resume_under_a_new_key_says_that_a_site_has_yet_to_accept_that_key` in `tests/e2e/test_cancel.py`.
