# A history that only a running standby had could not be kept

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** `accept-loss --keep` said that no copy existed, unless the other coordinator was stopped first.

**Cause.** A coordinator that lacks the sites' log lets the others lead first. The other found the loss, gave up the lead, and took it again, so the standby never came to offer its history.

**Fix.** A coordinator does not let others go first if its database has the position that the sites show as lost.

**Cost.** None is known. A standby's other history still goes unnoticed until somebody remembers it or the standby takes over.

**Test.** `test_either_history_can_be_kept_if_a_running_standby_has_one`.
