# The search keeps a variant that only tags two others

**Status.** Fixed.

**Found by.** An outside test of the analyses.

**How it showed.** Two causal variants gave three signals. The first had a `P_COND` of 0.94, and no flag.

**Cause.** The search took only forward steps.

**Fix.** Once they end, the weakest lead that fails `--signal-p` given the others is dropped, and the forward steps go on. No variant is dropped twice.

**Test.** `a_lead_that_only_tags_two_later_ones_is_dropped`.

**Cost.** Such a locus takes a further scan for each remaining signal. Other loci take the same scans as before.
