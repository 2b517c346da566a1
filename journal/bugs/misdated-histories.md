# A later history passed for older than an accepted loss

**Status.** Fixed.

**Found by.** Two outside tests of [dated acceptances](earlier-acceptance-voids-later-history.md).

**How it showed.** A database with a published scan was set aside with no approver. Either that scan had been restored into an older database, or one of two connected sites had been an hour fast during the acceptance. Such a clock also dated an analyst's position ahead, which then stopped the ledger after its loss was accepted.

**Cause.** Restored entries took the date of the database's old term. The median of an even number of clocks was the upper of the middle two.

**Fix.** A database counts as undated from a restore or a repair until a coordinator leads with it. The coordinator's clock decides between the two middle ones. Always taking the lower would let one slow clock date a later history too early.

**Cost.** None was seen. If most of those clocks are wrong together, a history can still be misdated.

**Test.** `test_one_fast_clock_of_two_does_not_make_an_acceptance_pass_for_later` and `test_a_later_history_that_is_restored_into_an_old_database_is_not_given_up` in `tests/faults/test_two_histories.py`.
