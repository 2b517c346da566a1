# Each scan that a site declined delayed every sound scan by a second

**Status.** Fixed.

**Found by.** An outside test of changing genotypes.

**How it showed.** Scans of an old freeze with `--on-site-loss reduce` keep asking until their timeout. A scan of the new freeze took 2 s behind one of them, and 64 s behind 60.
Its status meanwhile repeated their advice to make a new freeze.

**Cause.** Each retry counted as a new submission, and paused for further ones while it held the site set's turn. The retries also stood in one queue with the sound scans.

**Fix.** A scan waits for other submissions only once. Declined scans pass a queue of their own first, so at most one is ahead of a sound scan.
A status repeats another scan's decline only if the two have the same freeze, since only then can they share an admission.

**Cost.** A sound scan of the same freeze is still tried together with the declined ones first, which keeps admissions in the order of submission.

**Test.** `scans_that_a_site_declines_do_not_delay_a_sound_one` in `testing/attacks`.
