# An earlier release's ledger with a damaged entry is not served

**Status.** Open.

**Found by.** The change that [refills the database](../refilling-the-database.md) from the sites.

**How it showed.** One event was damaged before the upgrade. The coordinator served nothing, and uploaded nothing.

**Cause.** No site has a copy yet, so without a backup the entry's contents are gone.

**Fix.** None is safe once they are gone. The entry's kind and name are covered by the same hash as its body, so the damage can hide what it was. Two ledgers can thus look the same, although the entry revoked an analyst in one and changed a priority in the other. A rule that serves the second also serves the first, to the revoked analyst. The same holds for an entry of the history of scans, and the sites can verify no chain that has a hole.

`cofit ledger repair` takes the entry from any backup that has it. It now also tries each bit of an entry of up to 64 kB against the hash, and needs no backup for that. Two bits in a batch of 32 kB would take 3e10 tries, and a lost sector cannot be searched for. The coordinator does not do this unasked, since a repair rewrites the only copy.

**Cost.** None so far.

**Test.** `test_one_damaged_entry_of_an_earlier_ledger_costs_no_earlier_scan` in `tests/known_issues` is expected to fail. `tests/upgrade/test_flipped_bits.py` shows the repair.

## Known issue: The ledger, rank 90

**An earlier release's ledger with a damaged entry is neither served nor uploaded.** Without a backup, a repair mends only single flipped bits.

**Meanwhile.** Run `cofit ledger check` before the upgrade, and `cofit ledger repair` with a backup.

**Shown by.** `test_one_damaged_entry_of_an_earlier_ledger_costs_no_earlier_scan`
