# One flipped bit refused every polygenic scan

**Status:** Fixed.

**Found by:** An outside test of the sites' disks.

**How it showed:** After a bit changed in `chromosomes` of one site's history folder, `--polygenic` was refused with a text that blamed the first such scan.

**Cause:** The file held a bare digest, so damage read as another choice. The leads of `--heterogeneity` are kept in the same way.

**Fix:** The record has a checksum, and a damaged one counts as lost. One of release 0.3.0 gets its checksum when it is next confirmed, and until then its damage still refuses scans.
The ends [now come from the variant list](one-partys-word.md), and only a copy of them is saved.

**Cost:** None.

**Test:** `test_a_damaged_record_of_the_chromosome_ends_is_written_again`.
