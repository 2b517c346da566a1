# A coordinator kept a renamed site's link under its former name

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** The site had accepted its name and connected before the coordinator had that edition. `doctor` then
said that it was not connected, and every freeze failed.

**Cause.** A new edition closed a link only if its key had no user any more.

**Fix.** It also closes a link whose site has another name.

**Cost.** None.

**Test.**
`tests/operating/test_unfinished_rotations.py::test_a_site_may_accept_its_new_name_before_the_coordinator_has_it`.
