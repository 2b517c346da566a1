# A restart replaces a site's only store of genotypes

**Status.** Fixed.

**Found by.** Outside tests of the operator's tools and of remembered state.

**How it showed.** A site had removed its imported files. A late chromosome, or a move of its folder, then cut the store
to that chromosome. A gateway's restart also made running workers overwrite frozen shards.

**Cause.** Any new path counted as a new delivery. Workers imported on every link, from patterns expanded at their start.

**Fix.** While a file of the last import is absent, a node keeps its store. A running node imports only a lost store,
and expands its patterns each time.

**Cost.** New files of other names need `cofit import` if the old ones are gone.

**Test.** `crates/importer/src/importer/tests.rs` and `tests/operating/test_changing_site.py`.
