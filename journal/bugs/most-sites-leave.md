# Readers could not follow after most sites left

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** After four of seven sites left, an analyst could not submit, and later exports failed with the first edition.

**Cause.** Readers need half of the former sites' signatures, and the coordinator refused the leaving sites before they could send theirs.

**Fix.** A removed site may connect to endorse its removal, while that is needed. `charter remove` says so, and `local up` endorses for the
sites that it removes.

**Cost.** If those sites never accept, readers still need the new charter.

**Test.** `test_readers_follow_when_most_sites_leave` in `tests/operating/test_charter_history.py`.
