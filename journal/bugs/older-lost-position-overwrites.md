# A site forgets a lost position when it is given an older one

**Status.** Fixed.

**Found by.** A review of the ledger's durability.

**How it showed.** It was found by reading, and not shown on real processes. A coordinator that stays connected hears the newer position and sends it back, which leaves only a moment.

**Cause.** The site kept whichever position came last, and took a failed read of its file for none.

**Fix.** It keeps the newest, unless that is of a later generation which only a former key has signed. An error of the file counts as a fault of the log.

**Cost.** None.

**Test.** `a_site_keeps_the_newest_lost_position` in `testing/attacks/tests/protocol/forgeries.rs`.
