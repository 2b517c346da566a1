# Genes and searches take positions from one genome build to another

**Status.** Fixed.

**Found by.** A review of the defaults, and of the search of all scans.

**How it showed.** A GTF file of GRCh37 gave the wrong genes for variants on GRCh38, in `scan loci` and on the page. After a consortium had changed its build, the search of all scans showed whichever variant had the same position and alleles in the other list, even if the right one was there under its ID. A region meant the same numbers on both builds.

**Cause.** Nothing compared the builds.

**Fix.** A GTF file's build is read from its header, its second column or its name, and compared with that of the scan's freeze. Across builds, a variant is followed only by its ID and alleles, and a region's scans are left out with a note.
If a list is not anchored, its build is unknown. The ID then comes before the position, and the table shows any ID or position that differs.

**Cost.** Without an anchored list, a gene file and a region cannot be checked.

**Test.** `tests/e2e/test_search_across_freezes.py`.
