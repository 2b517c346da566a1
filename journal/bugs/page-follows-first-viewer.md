# The web page freezes when a scan's first viewer is revoked

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** Everybody else's view of that scan stops.

**Cause.** The shared copy is updated in the first viewer's name. This comes from reading the code.

**Fix.** None yet. Proposed: use the latest viewer's.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_serving.py::test_the_web_page_goes_on_when_its_first_viewer_is_revoked`,
which is expected to fail.
