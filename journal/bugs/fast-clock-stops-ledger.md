# An acceptance from a fast clock stopped the ledger

**Status.** Fixed.

**Found by.** Outside tests of the ledger and of the operator's tools.

**How it showed.** With the approver's clock two days ahead, `ledger accept-loss` succeeded. Every site then refused every term.

**Cause.** The generation is the approver's time. The coordinator checked only its lower bound, while the sites also have an upper one.

**Fix.** Each site gives its time when it connects. An acceptance over twelve hours ahead of their median is refused before it is recorded. The coordinator's own clock would not do, since it may be the approver's.

**Cost.** One small message on each link. A ledger that already has such an acceptance still waits for its date.

**Test.** `an_acceptance_that_is_dated_after_the_sites_clocks_is_refused` in `testing/attacks`.
