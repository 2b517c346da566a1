# A site's endorsement of a move was lost if the site accepted first

**Status.** Fixed.

**Found by.** Occasional failures of the tests of [a moved coordinator](moved-coordinator-strands-analysts.md).

**How it showed.** The coordinator at the former address lacked some sites' endorsements of its new one, which analysts need to follow it.

**Cause.** A site stopped after one exchange, although a coordinator that has yet to read the edition drops a lone endorsement of it.

**Fix.** The site repeats the exchange until the answer has the edition, or half of the sites are known to have endorsed it.

**Cost.** Until then, the audit log gains a line every 30 s.

**Test.** `test_sites_that_accept_a_move_before_the_coordinator_still_leave_their_endorsements`.
