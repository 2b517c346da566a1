# A freeze compares no strands if no node names the list

**Status.** Fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** Every site had removed `[genotypes]` after its import. The freeze passed a flipped site, and 75 of 600 rows were off by up to 0.32.

**Cause.** Without the list, nobody knows which SNPs are A/T or C/G, and the sites only logged that.

**Fix.** They decline the freeze, and name the setting to add.

**Test.** `test_a_freeze_fails_if_no_node_names_the_list`.
