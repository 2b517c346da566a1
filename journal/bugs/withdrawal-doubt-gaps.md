# Three ways remained to analyse somebody who had withdrawn

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** A list that was empty for five seconds ended the wait for a mistyped entry. `a11, a12/a13` left two people in.
The entry `12` stopped naming `0012` when a sample `12` was imported.

**Cause.** An unknown id was in doubt only while it was listed. Any field with punctuation counted as a note. Only the number of
samples that an entry had named was remembered.

**Fix.** The doubt lasts until the operator settles it. Only text in parentheses, or after an FID and IID, is a note, and not if
it has an id. An entry keeps the ids that it has named.

A second test found that a note did not end at its closing parenthesis, and now it does.

**Cost.** Correcting a mistyped entry also takes `cofit withdrawals forget`.

**Test.** `crates/phenotypes/tests/withdrawals.rs`.
