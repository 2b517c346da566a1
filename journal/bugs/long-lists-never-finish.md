# Long look-ups and long lists of variants fail

**Status.** Open.

**Found by.** An outside test of the limits of size.

**How it showed.** A look-up of 10,000 variants took 81 s in one scan of 50 million, and failed after 120 s in two. An `--extract` of two million scattered variants cost each gateway 29 s, against 2.2 s for adjacent ones.
One of nine million failed after a minute, saying that no coordinator could answer. Each request also keeps its own list in the log: 300 scans of 120,000 scattered variants took 416 MB at a site.
With 120,000 phenotype columns, `cofit traits` failed after 42 s, and blamed the sites' versions.

**Cause.** Each page of a look-up searches again for all its variants. A selection has a range for each variant, which `is_look_up` sums several times a batch, and its request outgrows a frame. Columns are found by a linear search, and their list may have 4 MB.

**Fix.** None has been tried in the program. A paged read should resume where it stopped, a request's properties should be computed once, and a sender should name a limit that it would pass.

## Known issue: Hangs and dead ends, rank 18

**A look-up of thousands of variants times out in scans of tens of millions, and an `--extract` of millions is slow or cannot be submitted.** `cofit traits` fails with about 120,000 columns. The errors name wrong causes.

**Meanwhile.** Look up fewer variants or scans at a time, and filter an export in place of a long `--extract`.

**Shown by.** none yet; it shows only at a size that the suite cannot afford
