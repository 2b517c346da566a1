# A PheWAS shows no notices

**Status.** Fixed.

**Found by.** An outside test of the analyses.

**How it showed.** A score that was trained on the same people predicted noise at p 7e-66, without the promised warning.

**Cause.** `fit --study` did not print its fits' notices.

**Fix.** It prints each notice once, with the fits that have it.

**Test.** `test_a_study_of_fits_shows_their_notices`.
