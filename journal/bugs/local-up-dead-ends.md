# `cofit local up` has two dead ends

**Status.** Open.

**Found by.** An outside test of the operator's tools, which saw each once.

**How it showed.** The command was silent for 30 s when a worker's `gateway_key` was stale. A site whose genotype files were gone could not rejoin through it.

**Cause.** Not traced.

**Fix.** Not tried.

**Test.** None yet.
