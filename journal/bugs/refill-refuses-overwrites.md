# No report could be replaced during a long refill

**Status.** Fixed.

**Found by.** Reading the code.

**How it showed.** While a coordinator fetched its rows back, `scan report` refused to replace a file, and said that the ledger had lost rows. Every site had them all.

**Cause.** A file that names no scan is kept while any rows may be lost. The coordinator judged that by its own database alone.

**Fix.** It also counts a connected keeper's copy, once it has checked that keeper's mark against its log. The file is still kept until then, and whenever some scan has no such copy.

**Test.** `test_a_report_can_be_replaced_during_a_long_refill`, which holds the refill at a pause point.
