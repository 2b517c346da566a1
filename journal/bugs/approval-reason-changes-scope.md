# An approver's reason could change what the approval lifted

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** An approval whose reason contained `), after it was ` lifted nothing. If the words of a hold by the
size check followed, it lifted every check. No release had this.

**Cause.** The sites found the approved hold by splitting a notice that began with the approver's own words.

**Fix.** The approved hold is an entry of its own in the list of a scan's approvals, and holds only text that the sites
wrote and signed. No notice is parsed.

**Cost.** None. No format changed.

**Test.** `test_an_approvers_reason_does_not_change_what_is_lifted` in `tests/disclosure/test_coverage.py`.
