# A recoding to a listed level gives people another level, or none

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** `wave Jan=2019.1 Oct=2019.10` put October's people in January, and `BETA` was 0.10 for 0.014. `del=null` made people missing. A filter could not name a listed `0.50`.

**Cause.** A rule's right side got the usual reading, without the dictionary.

**Fix.** It keeps its spelling if the dictionary or the other rules tell it apart. A request may spell a level as the dictionary does.

**Test.** `a_listed_level_means_the_same_in_a_recoding_and_in_a_request` in `crates/phenotypes`.
