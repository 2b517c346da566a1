# A cut that leaves the last value its old length is missed

**Status.** Fixed.

**Found by.** An outside test of the fixes to input files.

**How it showed.** The last value changed from `NA` to `172.5`, and the copy stopped after `17`. Every row was wrong.

**Cause.** Only the lengths of the old and the new value were compared.

**Fix.** The site also remembers a checksum of two bytes of the last line. Any change to that line is in doubt if the
file no longer ends it.

**Cost.** The record's format 2, which no release has written, gains that field. Until the files are next used, it can
confirm a guess at the whole of the last line.

**Test.** `an_open_end_is_a_cut_only_where_the_earlier_file_suggests_it` in `crates/phenotypes/tests/files.rs`.
