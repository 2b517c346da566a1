# `cofit traits` hangs on one site's hung file system

**Status.** Fixed.

**Found by.** An outside test of faults and upkeep.

**How it showed.** Sixteen interrupted commands then stop the scans of sound sites.

**Cause.** The request had no time limit, and outlived its client. Its jobs then filled a limit that they
shared with admissions, and a refused job counts as a failed check.

**Fix.** A request ends when its link closes, apart from a cancel, a resume or an approver's decision, which
finish their last steps. A request gives up on a site that owes it a reply for 30 s (the traits), ten minutes
(a freeze) or an hour (a rebuild). The traits are then listed without that site's privacy group, with a
warning, and otherwise the error names the site. A coordinator makes four lists and two freezes or rebuilds at
a time, and a gateway counts lists apart from admissions.

**Cost.** A site that needs over 30 s to read its phenotypes is left out of that one list. A freeze or a
rebuild stops when its command is interrupted, and must be run again.

**Test.**
`tests/faults/test_blocking.py::test_a_hung_file_system_stops_neither_the_traits_nor_the_scans_of_other_sites`,
which needs the right to mount. The limits of a freeze and a rebuild use the same code, and have no test.
