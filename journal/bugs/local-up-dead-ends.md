# `cofit local up` had two dead ends

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** The command waited in silence, and for ever, when a worker's `gateway_key` was stale. A site whose genotype files were gone could not rejoin through it.

**Cause.** The wait for the sites reported only nodes that stop or cannot import. A worker that cannot connect does neither.
Whenever a site joined, every site's folder needed genotype files, although a site may delete those after its import.

**Fix.** After ten seconds, the command names each node that it waits for, and the `cofit doctor` command that finds the cause. The key can be corrected meanwhile.
It does not fail on such a key, since a gateway in the middle of a rotation may use either of two.

A member or a returning site now needs no files while its store is current. If the variant list has changed, the command stops before it amends the charter.
An outside test of that fix found that a new `exclude.txt` or `declarations.toml` was refused only after the amendment. The store is now judged with those two files.

**Test.** `tests/operating/test_local_waits.py`, and in `test_local_returns.py` the three tests of a site without files.
