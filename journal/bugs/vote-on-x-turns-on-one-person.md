# On X, a site's vote on the strand could turn on one person

**Status.** Fixed. No release had it.

**Found by.** An outside test of this release's fixes.

**How it showed.** With frequencies of one half, one man's genotypes decided whether the freeze was taken.

**Cause.** A site abstains near one half, but estimated the frequency from its carriers as if everybody had two copies.

**Fix.** Outside the autosomes it takes the share of carriers, which is at least the frequency.

**Cost.** Fewer variants of X have votes, so a flip there needs more SNPs to show.

**Test.** `tests/e2e/test_strands.py::test_one_mans_genotypes_on_x_do_not_decide_a_freeze`.
