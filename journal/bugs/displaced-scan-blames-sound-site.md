# A scan that had lost its slot blamed a site that was back

**Status.** Fixed.

**Found by.** An outside test of scans under load and faults.

**How it showed.** A scan waited for a site, and lost its slot to 32 scans of a higher priority. The site returned, but the status
said that its gateway was not connected until the scan had a slot again.

**Cause.** Only a scan's driver renews the record of the sites that it waits for, and a scan without a slot has no driver.

**Fix.** The status of a scan without a slot shows a recorded wait only if a scan with a slot waits for the same site for the same
cause. It still shows declines, and the sites that are not ready now.

**Cost.** Such a status does not name a site that is connected but hung, unless a running scan waits for it too. The status of a
waiting scan takes one more pass over the list of scans.

**Test.** `test_a_scan_that_has_lost_its_slot_blames_only_the_sites_that_are_still_away` in `tests/faults/test_blocking.py`.
