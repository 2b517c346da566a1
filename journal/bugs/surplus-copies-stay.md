# A keeper never deletes a surplus copy of rows

**Status.** Open.

**Cause.** [Another page](../keepers.md#what-remains) has the cause and the figures.

## Known issue: Memory, disk and speed, rank 30

**A keeper never deletes a surplus copy of rows,** such as its own after another site has replaced it.

**Meanwhile.** Raise `ledger_quota_mb` when `cofit doctor` warns.

**Shown by.** `test_a_keeper_that_returns_after_it_was_replaced_leaves_five_copies`
