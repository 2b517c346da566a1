# The web page does not say which rows a scan has

**Status.** Fixed.

**Found by.** An outside test of the web page.

**How it showed.** A retired scan had "0 loci", or looked ordinary while its downloads failed without a message. A cancelled scan showed gene tests that lacked their burden test, and that `scan genes` refuses, and its other variants were `PENDING`.
The list of traits called a reduced scan complete, with all of its people.

**Cause.** Each reader worked out for itself whether a scan is retired, cancelled, reduced or without variants, and most forgot some of those cases.

**Fix.** [`ScanRows`](../doubted-scans.md) says which rows a scan has, and the page, its searches, look-ups and exports match on it. `gene_tests` itself gives nothing for an unfinished scan.

**Test.** `test_a_doubted_scan_is_retired_and_the_page_says_so`, `test_the_list_of_traits_marks_a_reduced_scan`, `test_a_cancelled_scan_downloads_as_partial` and `an_unfinished_scan_has_no_gene_tests`.

**Cost.** The page no longer shows the plot of a scan that it had indexed before its retirement. Its indexes are made again once.
