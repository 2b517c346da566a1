# Sites whose names and keys change together count as new

**Status.** Fixed.

**Found by.** The fix for changes in separate amendments, which left this case.

**How it showed.** One of four sites had a withdrawal. Each of the others got a new name and a new key in one amendment. A repeat then ran unheld, with one person fewer.

**Cause.** [A site follows itself through the editions](new-keys-and-names-hide-withdrawal.md) by its key or its name, and such an amendment leaves neither.

**Fix.** Such a site still counts as one that left and one that joined. But [three that have left no longer hide each other](sites-that-leave-together.md),
and as many newcomers as have left do not count as differing, if some site finds the two columns equal. So the repeat is held.
Discounting them in every pair would hold all traits for good once one of three sites is replaced. A repeat therefore still passes if every continuing site has edited the trait too.

**Cost.** One approval for each earlier trait. Changing names and keys in separate amendments avoids that.

**Test.** `test_a_withdrawal_holds_a_repeat_after_names_and_keys_changed_together`.
