# `variants pools` takes frequencies of another build

**Status.** Fixed.

**Found by.** An outside test of the gene tests and their inputs.

**How it showed.** A neutral variant of 4% joined a pool, and its gene fell from a `LOG10P` of 16.7 to 3.2.

**Cause.** A variant without a frequency counts as rare, and nothing compared the frequencies with the annotations.

**Fix.** The command refuses frequencies that name no annotated variant of a chromosome where twenty are to be expected, or that have another REF at least as often as they match.

**Cost.** The annotations are read twice, and their positions are held in memory meanwhile.

**Test.** `frequencies_that_miss_the_annotations_are_refused` in `crates/genotypes`.
