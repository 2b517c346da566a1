# A credible set silently lacks a withheld causal variant

**Status.** Fixed.

**Found by.** A trial of a consortium's whole paper.

**How it showed.** Of five loci whose causal variant was withheld, three got sets, all necessarily wrong. Two had no notice, and one of those gained a false second signal. The third had a `PIP` of 1, and its notice was not in the table.

**Cause.** A region counted only variants that were left out or did not converge as gaps. Missing calls counted only below 90%, and at a significant variant. Every caveat went to standard error alone.

**Fix.** [Each signal has flags](../flagging-credible-sets.md), and the variants that its set could not have held.

**Cost.** Three more columns. In a dense list most sets are flagged `WITHHELD`.

**Test.** `tests/e2e/test_flagged_sets.py`.
