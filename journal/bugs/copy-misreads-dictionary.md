# A scan's copy of the dictionary is not the dictionary

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** A scan with `--on-site-loss reduce` failed at the first lost site, with a copy that was said to be damaged. Its dictionary had semicolons, a bound of `0,5` and a formula. With the level `0.50`, a copy selected nobody.

**Cause.** The copy had tabs in place of the semicolons, which had made the comma decimal. A dictionary without formulas or verbatim levels was left out, although its spellings count too.

**Fix.** The copy always has the dictionary's own text.

**Test.** `a_copy_reads_the_dictionary_as_its_table_does` in `crates/phenotypes`.
