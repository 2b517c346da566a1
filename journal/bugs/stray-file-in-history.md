# A stray file among the history's values made a site decline new scans

**Status.** Fixed.

**Found by.** An outside test of upkeep.

**How it showed.** With a `.DS_Store` in `history_dir/checks/values`, the site declined with "Not a directory".

**Cause.** Every other entry there was taken for the folder of an earlier list of people.

**Fix.** Files are left alone.

**Cost.** None.

**Test.** `a_stray_file_beside_the_values_is_left_alone` in `crates/disclosure`.
