# A damaged record of withdrawals stopped a site, although the ledger had a copy

**Status.** Fixed.

**Found by.** An outside test of faults under load.

**How it showed.** A bit flipped in one copy, and `state_dir` was later lost with the other. The site declined every scan.

**Cause.** The gateway compared only a copy's size and time, and took in the ledger's copy only after it had read its own.

**Fix.** It compares the bytes. Once the ledger has shown its copy, a file with a wrong checksum is renamed to `withdrawn.damaged` and counts as absent.

**Cost.** Both copies are read with the list.

**Test.** `a_damaged_record_is_mended_from_memory_or_from_the_copy` in `crates/phenotypes/tests/withdrawals.rs`.
