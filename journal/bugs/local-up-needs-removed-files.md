# `local up` failed after an upgrade if a site had removed its genotype files

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** The command said that the site "has no genotypes", although its store was sound.

**Cause.** When any store had to be imported again, the command looked for the files of every site.

**Fix.** A member without files keeps its store while the others import. The command still asks for the files if the variant list changes.

**Cost.** None.

**Test.** `tests/e2e/test_removed_genotypes.py`.
