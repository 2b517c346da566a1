# The web page and a study's report omit some results

**Status.** Open.

**Found by.** An outside test of the web page.

**How it showed.** A gene inside a fine-mapped locus showed no signals if the lead was over 100 kb away, and nothing said why signals were absent or which command finds them.
A study's `index.html` had no gene tests. Strata looked alike in the list of scans, and the genes of `synth --genes` clashed with those of its gene file.

**Cause.** The page seeks a lead near the gene, although loci reach 500 kb. The other parts were never written.

**Fix.** None has been tried in the program. The page should seek the locus that holds the gene.

## Known issue: Smaller broken promises, rank 78

**The web page can show no signals for a gene inside a fine-mapped locus, and a study's `index.html` has no gene tests.**

**Meanwhile.** Search for the locus's lead, and read the report's tables.

**Shown by.** `test_a_studys_page_shows_its_gene_tests`
