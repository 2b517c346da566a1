# A passing read error on offsets failed a scan for good

**Status.** Fixed.

**Found by.** An outside test of the core.

**How it showed.** One `EIO` on a site's `.loco` file ended the scan as `failed`, with the advice to put the file there.

**Cause.** Offsets are read whenever columns are computed, and every error counted as a fault of the files. The disclosure checks likewise took
an earlier scan's unreadable offsets for changed ones. A failed `stat` could choose between a listed file and its copy, and the digest
that a consent covers counted an unreadable file as absent.

**Fix.** An error of the system, other than a missing or forbidden file, is a failed read. The site then uploads and signs nothing more
in that job, and declines it. The scan waits, with the site and the file in its status.

**Cost.** While a file of offsets stays unreadable, so wait the scans that must be compared with one that used it.

**Test.** In `tests/faults/test_passing_faults.py`: `test_a_scan_waits_while_its_offsets_cannot_be_read`, `test_no_single_failed_read_of_offsets_ends_or_holds_a_scan`.
