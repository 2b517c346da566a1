# Sites whose names and keys change together count as new

**Status.** Open.

**Found by.** The fix for changes in separate amendments, which left this case.

**How it showed.** One of four sites had a withdrawal. Each of the others got a new name and a new key in one amendment. A repeat then ran unheld, with one person fewer.

**Cause.** [A site follows itself through the editions](new-keys-and-names-hide-withdrawal.md) by its key or its name, and such an amendment leaves neither.

**Fix.** None yet. An amendment could have to say whether such a site is new.

**Test.** `test_a_withdrawal_holds_a_repeat_after_names_and_keys_changed_together` is expected to fail.
