# `cofit local up` kept a freeze that had not compared the strands

**Status.** Fixed. No release had it.

**Found by.** An outside test of this release's fixes.

**How it showed.** After an upgrade that changed no store, flipped A/T and C/G SNPs still gave wrong rows, although the
guide says that this command makes the freeze.

**Cause.** It froze only if a store had changed.

**Fix.** Its note of the last freeze says whether the strands were compared, and it freezes again if not.

**Cost.** One more freeze after the upgrade.

**Test.** `tests/e2e/test_strands.py::test_a_local_cluster_freezes_again_if_an_earlier_release_made_its_freeze`.
