# A cancel that the ledger has lost strands its scan

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** A scan was cancelled while two of three sites were away, so the cancel was not confirmed. The coordinator and the third site then lost their copies of the ledger. The scan was running again, but that site declined it as cancelled. The status advised `cofit scan resume`, which succeeded and did nothing.

After a second cancel, a resume completed the scan. If the site's phenotypes had been edited, the scan failed instead, since the site had deleted its columns. Nothing confirmed is lost.

**Cause.** `send_controls` and `show_withdrawals_and_ends` show a site a cancel as soon as it is in the coordinator's database. The site remembers it apart from its copy of the ledger. The resume gets the number that the lost cancel had, and a site obeys only a higher one.

**Fix.** None was built. Two small ones were rejected from reading the code. If a cancel were shown only once it is published, its command could succeed before any site had noted it, whereas now it reaches the sites before the entry that they confirm.
If a resume overruled a cancel with the same number, a coordinator could run a cancelled scan with a resume that had lost the race for that number. A sound fix has the site report its number, and lets the next request skip past it.

**Test.** `test_a_scan_can_be_resumed_after_its_unconfirmed_cancel_was_lost` is expected to fail.

## Known issue: Hangs and dead ends, rank 20

**A scan waits for a site that has seen a cancel which the ledger then lost.** The cancel was never confirmed. The status advises `scan resume`, which does nothing.

**Meanwhile.** Cancel the scan again, and then resume it. Submit it again if that site's phenotypes have changed.

**Shown by.** `test_a_scan_can_be_resumed_after_its_unconfirmed_cancel_was_lost`
