# Overlapping chunks are blamed on people's ids

**Status.** Fixed.

**Found by.** An outside test with the real tools.

**How it showed.** minimac4's overlapping chunks stopped the import, which advised giving 91 people different ids.

**Cause.** Near a chunk's edge its dosages lack markers on one side, so two chunks differ there, as two people with one id do.

**Fix.** If two files have the same people and staggered stretches of variants, the message names the overlap and says to cut the chunks to their cores.

**Test.** `overlapping_chunks_are_named_as_the_cause` in `crates/genotypes`.
