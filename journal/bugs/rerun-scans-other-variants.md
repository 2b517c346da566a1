# A rerun scanned other variants, or kept the old build's X

**Status.** Fixed.

**Found by.** An outside test of the analyst's commands.

**How it showed.** After anchoring had exchanged some alleles, the rerun of a scan with `--extract` kept 46 of 60 variants. A scan of `--chr 1-21` gained
a new chromosome. After a move to GRCh38, `--x-males 0/1` kept GRCh37's boundaries. A study with a fit could not be rerun on a changed list.

**Cause.** A request had only the indices that its options had chosen. The rerun guessed the options from those, matched variants by their
exact position and alleles, and applied the old build to the new list.

**Fix.** A request records its regions, and the rerun applies them to the new list. Single variants are found by their ID, or else by their
place with a SNP's alleles in either order, and a notice counts those that are lost. X takes the new list's build. Positions count only
if both lists name one build, or if half of a chromosome's variants keep theirs.
Of a request from release 0.5.0, the digest of its options shows whether it had any. If it had, the earlier rule applies, with the notice.

**Cost.** A request is longer by its regions' text. A rerun that rests on positions is refused after a change of build.

**Test.** `tests/e2e/test_after_changes.py`.
