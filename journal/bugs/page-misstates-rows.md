# The web page does not say which rows a scan has

**Status.** Open.

**Found by.** An outside test of the web page.

**How it showed.** A retired scan had "0 loci", or looked ordinary while its downloads failed without a message. A cancelled scan showed gene tests that lacked their burden test, and that `scan genes` refuses, and its other variants were `PENDING`.
The list of traits called a reduced scan complete, with all of its people.

**Cause.** Each reader works out for itself whether a scan is retired, cancelled, reduced or without variants, and most forget some of those cases.

**Fix.** None has been tried in the program. One enum should say which rows a scan has, and every reader should match on it.

## Known issue: Wrong answers, rank 45

**The web page can show a retired scan as having no hits, a cancelled scan's gene tests without their burden test, and a reduced scan as complete with all its people.**

**Meanwhile.** Check `cofit scan status` before you trust the page on such a scan.

**Shown by.** `test_the_page_does_not_list_a_retired_scan_as_an_ordinary_one`
