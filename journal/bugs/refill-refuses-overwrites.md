# No report can be replaced during a long refill

**Status.** Open.

**Found by.** Reading the code.

**How it showed.** While a coordinator fetched its rows back, `scan report` refused to replace a file, and said that the ledger had lost rows. Every site had them all.

**Cause.** A file that names no scan is kept while any rows may be lost. The coordinator judges that by its own database alone.

**Fix.** We counted a connected keeper's copy too, by its mark. An outside test then damaged one batch at every keeper, and a report was replaced although those rows were lost.
Only fetching the rows shows that they exist, so we undid that. The error now names the refill as a possible cause.

**Test.** `test_a_report_can_be_replaced_during_a_long_refill`, which holds the refill at a pause point, is expected to fail.

## Known issue: The ledger, rank 70

**While a coordinator fetches its rows back, no report or table may replace a file.**

**Meanwhile.** Choose another name, or wait for the refill.

**Shown by.** `test_a_report_can_be_replaced_during_a_long_refill`
