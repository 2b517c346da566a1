# A gateway that restarts during its key's rotation stops scans

**Status.** Fixed.

**Found by.** An outside test of faults and upkeep.

**How it showed.** They wait until the last site accepts the new key.

**Cause.** The earlier key was only in memory once the new file was in place. A coordinator had the same fault.

**Fix.** `cofit key rotate` keeps the replaced secret key in the new file. A gateway or coordinator starts with
it if, by its charter, it would still be using it. A gateway on an old disk, which does not know that it has
switched, switches again when a coordinator turns the old key away.

**Cost.** A rotated key's file has a fourth line, which earlier releases cannot read. It may be deleted once the
node has switched. A key that an earlier release rotated lacks it, so install such a key only after every site
has accepted. A coordinator whose charter file and ledger both go back to the middle of its rotation needs the
newest charter, or that line deleted.

**Test.**
`tests/operating/test_upkeep.py::test_nodes_may_restart_before_every_site_has_accepted_their_new_keys`.
