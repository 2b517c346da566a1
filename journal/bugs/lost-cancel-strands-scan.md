# A cancel that the ledger has lost strands its scan

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** A scan was cancelled while two of three sites were away, so the cancel was not confirmed. The coordinator and the third site then lost their copies of the ledger. The scan was running again, but that site declined it as cancelled. The status advised `cofit scan resume`, which succeeded and did nothing.

After a second cancel, a resume completed the scan. If the site's phenotypes had been edited, the scan failed instead, since the site had deleted its columns. Nothing confirmed is lost.

**Cause.** `send_controls` and `show_withdrawals_and_ends` show a site a cancel as soon as it is in the coordinator's database. The site remembers it apart from its copy of the ledger. The resume gets the number that the lost cancel had, and a site obeys only a higher one.

**Fix.** Every resume by the owner takes a number, so a second one already freed the scan. `scan resume` now sends that second one itself, unless the scan was cancelled or held. It names exactly the next number, so it cannot undo a cancel that came between the two.

Two other fixes were rejected from reading the code. If a cancel were shown only once it is published, its command could succeed before any site had noted it, whereas now it reaches the sites before the entry that they confirm.
If a resume overruled a cancel with the same number, a coordinator could run a cancelled scan with a resume that had lost the race for that number.

**Cost.** Such a resume takes one more entry. If the ledger has lost several unconfirmed requests for one scan, the command must be repeated, and `study resume` and the web page still send one resume. A site whose phenotypes have changed meanwhile still fails the scan.

**Test.** `test_a_scan_can_be_resumed_after_its_unconfirmed_cancel_was_lost` in `tests/faults`.
