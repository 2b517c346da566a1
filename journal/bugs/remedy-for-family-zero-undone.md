# The remedy for the withdrawal `0 IID` did not work

**Status.** Fixed. No release had it.

**Found by.** An outside test of this release's fixes.

**How it showed.** The changelog said to forget the entry and list it again. The people whom [it had wrongly
named](family-zero-withdraws-others.md) stayed out, and a scan between the two steps analysed the person who had
withdrawn.

**Cause.** The ledger's copy keeps everybody whom an entry's text has ever named, so that no withdrawal is lost.

**Fix.** The remedy is now to list the bare IID first, and then to forget the other entry.

**Cost.** None.

**Test.** `the_remedy_for_family_0_frees_the_others_and_never_the_one_who_withdrew` in
`crates/phenotypes/tests/withdrawals.rs`. It edits a record to be like the one that an earlier commit wrote.
