# The web page freezes when a scan's first viewer is revoked

**Status.** Fixed.

**Found by.** An outside test of faults and upkeep.

**How it showed.** Everybody else's view of that scan stops.

**Cause.** The shared copy of the scan was updated in its first viewer's name.

**Fix.** It is updated in the name of the latest viewer whom the coordinator has answered.

**Cost.** None.

**Test.** `tests/operating/test_upkeep.py::test_the_web_page_goes_on_when_its_first_viewer_is_revoked`.
