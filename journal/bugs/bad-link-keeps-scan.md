# A coordinator with a bad link to one site keeps its scans

**Status.** Fixed.

**Found by.** An outside test of scans under load and faults.

**How it showed.** Large packets from one gateway to one of two coordinators vanished, as with a wrong MTU.
With `reduce`, 4,554 of 6,000 rows were published without that site's group, although the other coordinator's
link was sound. The rows said so.

**Cause.** A coordinator gave up its scans only after 8 s in a row with fewer connections than another, and
such a link connects again at once.

**Fix.** Of the coordinators with the most connected sites, those with the most steady links take the scans. A
link is unsteady while it has closed twice in the last minute.

**Cost.** The move takes two breaks and 8 s, or about half a minute, so a shorter `--site-timeout` still loses
the site. The idle link [counts as unsteady for an hour](scan-moves-for-ever.md), after which a later scan may have
to move too.

**Test.**
`tests/faults/test_blocking.py::test_a_scan_leaves_a_coordinator_whose_link_to_one_site_keeps_breaking`.
