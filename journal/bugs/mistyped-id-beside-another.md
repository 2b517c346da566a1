# A mistyped id beside another id, or after a comment, withdrew nobody

**Status.** Fixed.

**Found by.** An outside test of earlier tests' leads.

**How it showed.** At a site without FIDs, `BB123457 BB654321` was read as an FID and an IID, although the first was a mistyped id. An id in the wrong case that was appended to a comment was discarded with it. The person was analysed, and nothing warned.

**Cause.** Text that withdrew nobody was searched only for exact ids.

**Fix.** Such text is in doubt if a word of it is written like one of the site's ids, but for its digits, its case or one character. The same goes for an FID that the genotypes cannot confirm. [Some mistakes](two-wrong-letters-pass.md) are still not recognised there.

**Cost.** A site whose FIDs are written like its IIDs, and whose genotypes and phenotypes have no FIDs, confirms each such entry or lists the IID alone.

**Test.** `a_word_that_is_written_like_an_id_and_names_nobody_is_in_doubt` in `crates/phenotypes/tests/withdrawals.rs`.
