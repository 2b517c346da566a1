# An analyst's position raised no alarm after an earlier accepted loss

**Status.** Fixed.

**Found by.** A review of [the same fix for sites](earlier-acceptance-voids-later-history.md).

**How it showed.** A loss was accepted, every disk went back to before it, and an analyst exported a scan of the second history. All disks were then replaced by the first history's. The scan was gone, and the analyst's commands went on as usual.

**Cause.** An acceptance voids the positions of lower generations that are dated before it. An analyst's position had no date, and so passed for the oldest.

**Fix.** The coordinator signs a date with the position: the sites' time when they last published or confirmed its log. The present time would let a coordinator that is cut off renew a position which had been given up. The next acceptance is dated no earlier than any position that analysts have shown, so clocks that were ahead cannot stop the ledger for good.

**Cost.** One more signature with each snapshot, and format 3 of the analyst's file. An earlier release's file is still read, and counts as older than every acceptance.

**Test.** `test_an_analyst_alone_remembers_a_history_that_is_later_than_the_acceptance` in `tests/faults/test_two_histories.py`.
