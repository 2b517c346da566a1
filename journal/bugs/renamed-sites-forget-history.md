# Renamed sites forget their history of scans

**Status.** Fixed.

**Found by.** An outside test of the operator's commands.

**How it showed.** After three sites were renamed and one person withdrew, a repeated scan was not held, and the two
exports gave that person's genotypes.

**Cause.** A site looked for its part of a record by its present name. Finding none, it took its earlier columns for
zeros, and counted as a site that differs.

**Fix.** A site's part is the one that its key opens, under whatever name. That also covers sites that exchange names,
and a rotation keeps that key.

**Cost.** None.

**Test.** `sites_keep_their_history_under_other_names` in `crates/disclosure/tests/checks/one_person.rs`.
