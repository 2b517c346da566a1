# An id with two wrong letters passes in a note or as an FID

**Status.** Fixed, where the mistake leaves a trace.

**Found by.** Reading, during the work on [mistyped ids](mistyped-id-beside-another.md).

**How it showed.** At a site whose ids are like `BB123456`, the entry `NN123456 BB654321` withdraws only the second person, and nothing warns.

**Cause.** Text that withdraws nobody is in doubt only within one character of the ids' shape. A wider search would stop sites over ordinary words and FIDs.

**Fix.** A word of six characters is also in doubt if it has the digits of a real id, at least four, with any other letters. An FID that has only its own IID's digits is not.

Two other mistakes cannot be found, since each is byte for byte an ordinary entry. A first id that is the beginning of the second reads as a family's number before its member's, as in `300004 3000041`. An id of under four characters reads as any FID, word or number in a note.
Both are [stated limits](../../docs/limits.md), and are found on a line of their own.

**Cost.** A site whose FIDs have other people's digits, and whose files have no FIDs, confirms each such entry. A list with notes or FIDs takes about 16 bytes for each id while it is read.

**Test.** `an_id_with_two_wrong_letters_is_in_doubt_beside_another` in `crates/phenotypes`.
