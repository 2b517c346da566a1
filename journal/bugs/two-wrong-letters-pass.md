# An id with two wrong letters passes in a note or as an FID

**Status.** Open.

**Found by.** Reading, during the work on [mistyped ids](mistyped-id-beside-another.md).

**How it showed.** At a site whose ids are like `BB123456`, the entry `NN123456 BB654321` withdraws only the second person, and nothing warns.

**Cause.** Text that withdraws nobody is in doubt only within one character of the ids' shape. A wider search would stop sites over ordinary words and FIDs.

**Fix.** None yet.

**Cost.** None so far.

## Known issue: Wrong answers, rank 66

**A badly mistyped id withdraws nobody, without a warning, if it shares a line of the withdrawal list** with another id or a comment. That takes two wrong letters, an id of under four characters, or a first id that is the beginning of the second.

**Meanwhile.** Write each id on a line of its own, where every mistake that names nobody is in doubt.

**Shown by.** `an_id_with_two_wrong_letters_is_in_doubt_beside_another` in `crates/phenotypes`
