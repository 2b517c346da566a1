# An analyst's genome build is obeyed against the variant list's

**Status.** Fixed.

**Found by.** An outside test of the clients and of input files.

**How it showed.** With `--build b37` on a list anchored to GRCh38, males were halved at the wrong variants, and a `BETA` was 0.32 for 0.44. `--assembly GRCh37` labelled an export of that list falsely.

**Cause.** Both options were resolved by the analyst, who got the frozen list without its anchor.

**Fix.** For `--build`, the sites compare a scan's halved variants with their list's file, and fail it if they differ.

For `--assembly`, the sites sign the build's usual name in the freeze, whose format 3 ends in numbered fields. Whoever freezes states it, and each site with the list's file checks it in the read that it already made.
An export is refused if it names another build than the newest freeze of its list that has one. So a new freeze also covers the scans of earlier releases, and corrects a list that had the wrong name.

A comparison in the analyst's program alone was built first, and failed because the anchor never arrived there. Adding the anchor to the list's bytes would change the digest that every store and freeze has.

**Cost.** A scan with `--x-males 0/1` takes two more rounds and a read of the list. An export with `--assembly` fetches its freeze again, and the later ones. No digest changes, and the freeze has no new round.

Nothing knows the build of a list whose FASTA file had neither chromosome 1 nor X, nor a telling name. An earlier release's freeze does not have it either, until the list is frozen again. The export then says that `--assembly` was not checked.

**Test.** `tests/known_issues/test_stated_builds.py`.
