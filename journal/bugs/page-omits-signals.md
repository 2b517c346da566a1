# The web page and a study's report omit some results

**Status.** Fixed.

**Found by.** An outside test of the web page.

**How it showed.** A gene inside a fine-mapped locus showed no signals if the lead was over 100 kb away, and nothing said why signals were absent or which command finds them.
A study's `index.html` had no gene tests, and strata looked alike in the list of scans.

**Cause.** The page sought a lead near the gene, although loci reach 500 kb. The other parts were never written.

**Fix.** A region without a lead shows the locus that holds its middle variant, and a locus without signals names the command. The list gives a scan's study, and the report lists the significant genes.

**Test.** `test_reports_show_the_gene_tests_of_complete_scans` and `test_a_region_beside_a_lead_leads_to_its_locus`.

**Cost.** None.
