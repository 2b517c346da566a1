# `recode.txt` loses replacements to quotes, dashes and single precision

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** `Unknown='NA'` made a label of the missing people. `−10=NA`, `–2=NA`, and `99.9=NA` beside cells of `99.900002`, matched nothing. 2,000 people were analysed in place of 1,800.

**Cause.** [The earlier check](replacement-misses-cells.md) looked only at a replacement's left side, knew only the hyphen as a sign, and compared numbers exactly.

**Fix.** A replacement that matches no cell now also stops its column if it has another dash than a cell, or is the same fraction in single precision. So does one that gives somebody a label in single or curly quotes, or one such as `(NA)`, `>NA` or `–1`, unless the column has that label.

**Cost.** A line such as `1='never'`, whose label kept its quotes, must lose them.

**Test.** `a_replacement_is_not_lost_to_quotes_dashes_or_single_precision` in `crates/phenotypes`.
