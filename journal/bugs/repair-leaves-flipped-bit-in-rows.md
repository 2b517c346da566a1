# `repair` does not mend one flipped bit in rows

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** 512 rows of a ledger that was their last copy stayed lost.

**Cause.** Only entries that failed their hash were searched, and a batch's hash covers only the digest of its rows.

**Fix.** Rows that no source has are searched against their digest. Each trial hashes one kilobyte and the nodes above it in BLAKE3's tree, so a whole bundle is within reach. The stored digest is searched too.

**Test.** `a_repair_mends_one_flipped_bit_in_rows_or_in_their_digest` in `crates/ledger`.
