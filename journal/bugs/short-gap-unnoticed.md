# A compressed VCF that lacks under a tenth of a chromosome gives no notice

**Status.** Fixed.

**Found by.** A review of the limits of the fixes to input files.

**How it showed.** The site adds nothing to those variants, and only `N_CALLED` shows it.

**Cause.** A file that was compressed after it was cut has an end mark, and sound sites lack stretches of several
percent too.

**Fix.** Whether a file was cut cannot be known: it has the same bytes as the sound file of a site that lacks those variants. That the site
lacks them can, and is what an analyst needs to know. So one notice now covers any stretch of over 1% of a chromosome that is too long to be
chance, in any place and format. It replaced the limits of 10% for a gap and 2% for an uncompressed file's end. A lost chunk of an
imputation gets it too.

**Cost.** A sound site that lacks such a stretch gets the notice, which is true, until it excludes the stretch. With no limit at all, real
sites would probably always have it, since they lack variants in clusters. The 1% is a judgement, and was tried on no union of real sites.

**Test.** `a_short_gap_is_reported_wherever_it_is_and_however_the_file_is_compressed` in `crates/genotypes/tests/genotypes/coverage.rs`.
