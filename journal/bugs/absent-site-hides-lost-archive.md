# An absent site hides a keeper's lost archive

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** One of six sites was stopped, and another had lost its file of a retired scan. `doctor` only warned, and `retire` waited until the first was back, although that had never kept the scan.

**Cause.** Every member that did not answer was taken for a possible copy, for any length of time.

**Fix.** A silent site stands for a copy only if it had the scan at the last full count, or if the coordinator has made none since its start. While five sites with archives answer, it does so for an hour, and `retire` does not wait for one that is not connected.
So a `retire` that is repeated while a keeper is away now recalls the scan and gives it another keeper.

**Test.** `a_silent_site_that_had_no_file_hides_no_loss` and `a_silent_site_is_given_up_once_others_can_take_its_place` in `crates/coordinator`, and `test_an_absent_site_does_not_keep_a_lost_archive_from_being_mended`.
