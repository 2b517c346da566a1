# An edit of a site's offsets stops a scan that then has to be reduced

**Status.** Fixed.

**Found by.** An outside test of changing files.

**How it showed.** The site declined the rerun, and asked for the old files, although the manual says that an edit does not disturb a running scan.

**Cause.** The site kept a copy of its phenotypes for a rerun, but read the offsets from their file.

**Fix.** A scan with `--on-site-loss reduce` keeps its offsets beside that copy. This costs eight bytes for each person and chromosome, and the ids, until the scan ends. An outside test found that a damaged copy and any withdrawal then ended a scan whose files were sound, so those are now tried first.

**Test.** `test_edited_offsets_do_not_reach_a_rerun` and `test_damaged_offsets_are_read_again_although_an_outsider_has_withdrawn`.
