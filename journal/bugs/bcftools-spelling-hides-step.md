# Another spelling hides a step of bcftools

**Status.** Fixed.

**Found by.** An outside test with the real tools.

**How it showed.** After `norm --check s` or `+/path/fixref.so`, a flipped A/T SNP had a `BETA` of 0.17 for 0.5.

**Cause.** bcftools records a command as it was typed, and we looked for the spellings of its manual.

**Fix.** One reader takes every recorded command as `getopt_long` does. We considered dropping the parser, and demanding a declaration of every file that bcftools has touched. Nearly every file has been, so the declaration would say nothing.

**Test.** `a_forced_ref_is_seen_in_every_spelling` in `crates/genotypes`.
