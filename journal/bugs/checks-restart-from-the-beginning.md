# Background checks may never reach a large copy's end

**Status.** Fixed.

**Found by.** A reading of the journal.

**How it showed.** It was not seen in a run. A node that restarted before its check ended never verified its newest rows, and a backup of 1 TB needed eleven years of nights to read itself again.

**Cause.** The position was only in memory, and a backup read a fixed 256 MB.

**Fix.** A site stores its position beside each database. A coordinator marks a check that lasts over ten seconds, and after a restart first verifies the entries in 256 parts with a mark after each. Its check of the indices still needs one uninterrupted run. A backup reads at least a thirtieth of itself.

**Test.** `checks_reach_the_end_of_a_copy_that_is_restarted_after_each` in `crates/site`, and `an_interrupted_background_check_goes_on_where_it_stopped` in `crates/ledger`. The larger share of a backup applies from 7.7 GB on, and has no test.
