# A `P` below 1e-308 misleads some readers of the text export

**Status.** Not a fault of the export. The documents now warn of it.

**Found by.** An outside test of the clients.

**How it showed.** R's `fread` read the whole column as text, and a filter on it missed 7 of 30 hits. mawk dropped the same rows.

**Cause.** These programs do not take a number that is too small for a double as zero.

**Fix.** None in the program: the value is right, PLINK 2 writes the same, and published files must export unchanged. [The
format's page](../../docs/results.md) says to filter on `LOG10P`.

**Cost.** None.

**Test.** None.
