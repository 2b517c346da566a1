# A site on an old copy of its disk analyses somebody who has withdrawn

**Status.** Fixed.

**Found by.** An outside test of scans under load and faults.

**How it showed.** A site was restored from a snapshot that held its list, `state_dir` and `history_dir`.
Somebody who had withdrawn since was in later rows, with no hold or notice. If a rebuild had accepted the
withdrawal, the scan was held, and the next rebuild let the person back in.

**Cause.** Both records of the withdrawals were at the site. The history was read back from the ledger, and they
were not.

**Fix.** The gateway keeps a copy in the ledger, as a grow-only set of parts that are padded and encrypted under
its long-term secret. It sends a part within about a second of any change. Under every policy, a job that uses
participants' data begins only once the site has taken in the ledger's copy, and that copy has all that the site
has read. So every withdrawal that a row, a hold or a rebuild obeyed is in the ledger before it. The copy only
ever adds to the site's record. It notes what the operator has had forgotten, so that a mistake does not return
to a site that has lost it.

[Three cases](withdrawal-lost-with-disk.md) are beyond any copy: a withdrawal that no coordinator heard of before the disk went back (which
includes a restore before the upgrade), a ledger that loses the part together with the site, and a site that has
lost its key as well. The last is logged as a warning. The guide therefore says to check the list after a
restore. A coordinator that withholds the copy can make a restored site forget, as it can with the history if no
other site has it.

**Cost.** Two new messages and a new ledger event, of 2 KB for an ordinary edit of the list. The first job after
a withdrawal waits for one commit, so `cofit traits` then needs a ledger that can be written. The coordinator
learns when a site's withdrawals change, and roughly how many there are if one edit has more than several dozen.
The time was not measured.

**Test.**
`tests/disclosure/test_kept_records.py::test_a_site_on_an_old_copy_of_its_whole_disk_obeys_later_withdrawals`,
the last two tests of `crates/phenotypes/tests/withdrawals.rs`, and
`a_sealed_part_shows_neither_who_nor_how_many_withdrew` in `crates/site`.
