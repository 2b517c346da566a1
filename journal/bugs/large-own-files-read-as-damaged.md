# A site could not read its own files of over 256 MB

**Status.** Fixed.

**Found by.** A stress test with a million people at one site.

**How it showed.** The kept columns of a scan with 42 columns took 351 MB, and were always "damaged". After an edit and a restart, the scan waited for ever with "it has lost its copy".

**Cause.** Every stored value was decoded within the 256 MB that bound a peer's message. The copies of phenotype tables and offsets, the history's records and the remembered withdrawals had the same limit.

**Fix.** `Stored::from_stored`, through which a node reads all of its own files, allows 64 more bytes of memory for each byte of the file. Signed records from peers go through `Stored::from_format`, which keeps the fixed limit. A flag on each type was rejected, since a new type would get the wrong default.

**Test.** `a_node_reads_its_own_value_of_any_size_but_not_a_peers` in `crates/core`.
