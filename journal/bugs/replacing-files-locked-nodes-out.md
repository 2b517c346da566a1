# Keeping links and owners locked nodes out, and gave records away

**Status.** Fixed.

**Found by.** An outside test of [the fix for links and owners](replaced-file-loses-link-and-owner.md). No release had the first four faults.

**How it showed.**

1. A node read its charter through an access control list. An amendment locked it out, so a revocation had no effect.
2. A gateway whose charter was a link into a folder that it could not write took no amendments.
3. A gateway that ran as root gave its records, with participants' ids, to the owner of its folders.
4. Root's `cofit history consent` followed a link that the gateway's user had planted, and overwrote a file elsewhere.
5. An operator in the charter's group amended it with umask 027, and its former owner could no longer read it.
6. A replaced export kept its mode, which then applied to another owner and group.

**Cause.** The mode was copied without the list. One function followed links and gave files away for every caller, whether a node or a
command. Exports did not use it.

**Fix.** The POSIX access control list is copied with the mode, also for exports. A charter, which holds no secret, becomes readable by all if
its owner or its list cannot be kept. A node's records are again replaced under their own names, and only an operator's decisions are
given to the owner of the folder. Root follows another user's link to a charter, a variant list, a model or an imputed file only if that
user owns the target or its folder. A site replaces its link to the charter, as earlier releases did, if it may not change the target.

An NFSv4 access control list is not copied. An export whose group the user may not set still gets the user's own group. Root still
[follows some planted links](root-follows-planted-links.md).

**Cost.** Root must name the target of a link that it does not follow. A site whose link was replaced no longer reads the former target, which a
warning says.

**Test.** `tests/operating/test_file_access.py`, `test_an_export_keeps_the_owner_and_group_of_the_file_that_it_replaces` in
`tests/faults/test_export_files.py`, and `a_nodes_own_records_are_not_given_away` and `a_planted_link_does_not_lead_a_write_elsewhere` in
`crates/core/src/durable.rs`.
