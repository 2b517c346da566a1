# Under a list that is not anchored, an insertion can be read as the listed deletion

**Status.** Fixed.

**Found by.** [A trial of real tools' files](../real-files-trial.md).

**How it showed.** The list and a BED both came from PLINK 1.9, which had kept one ALT of each repeat with an insertion and a deletion. In 10 of 1,006 listed variants, the row got the other indel's dosages. It did in none once the list was anchored.

**Cause.** Without the genome, an indel of unknown REF matches in either order unless the list or the file has its mirror.

**Fix.** An indel of unknown REF matches only where an anchored list shows that the other order does not fit the genome. The same bytes can be
sound, so no narrower rule is safe. It replaced the special case of a deletion beside another record.

**Cost.** Such a file loses all its indels until `ref` is declared, and the import counts them. `cofit synth` has sites with 30% of their
variants swapped, which would have lost theirs. We first made those swap all variants, but that changed the bytes of the presets, by which
benchmarks are compared. So `ref = "listed"` declares that each record's REF is the list's. `cofit site check` never drafts it, since no file shows it.

**Test.** `an_insertion_of_unknown_ref_is_not_read_as_the_listed_deletion` in `crates/genotypes/tests/genotypes/split_indels.rs`.
