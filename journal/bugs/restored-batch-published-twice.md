# A restored copy published a damaged batch's variants again

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** On PostgreSQL without data checksums, one bit flipped in the scan id of an unfinished scan's newest batch. On
the restored copy a resume published those variants again, and after the repair the scan did not export.

**Cause.** A copy has no claims for a damaged batch, and this one seemed to belong to no scan.

**Fix.** A damaged batch whose scan id neither a sound entry nor a claim has is copied as an entry of unknown kind. No scan then
runs, and every export has a notice, until a repair.

**Cost.** Such a copy runs no scan until it is repaired from a sound one.

**Test.** `a_batch_whose_scan_is_in_doubt_is_copied_as_an_entry_that_stops_scans` in `crates/ledger`.
