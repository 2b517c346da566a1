# The history keeps every covariate again for each set of people

**Status.** Open.

**Found by.** [A study of 384 traits at 620,000 people](../growth-targets.md#a-study-of-2500-traits).

**How it showed.** The largest site's `history_dir` grew by 17 MB a scan, which is 82 bytes for each of its people. For 2,500 traits that is 43 GB, which no quota limits.

**Cause.** A column of the history is zero outside its scan's people. So each trait with gaps of its own stores age and nine PCs anew.

**Fix.** None was tried. One copy of a covariate and a bit for each set would take about a hundredth of the space. But that copy would have values of people whom no scan analysed, and a rebuild would have to erase them from a file that several columns share.
The analyst is now told the size at submission.

**Test.** None. `bench/large_study.py` prints the size.

## Known issue: Memory, disk and speed, rank 15

**Each scan with people of its own adds eight bytes for each person and numeric column to a site's `history_dir`.** That is about 20 GB for 2,500 traits at a site of 100,000 people.

**Meanwhile.** Leave room on that disk, or use `--same-people`.

**Shown by.** none; `bench/large_study.py` measures it
