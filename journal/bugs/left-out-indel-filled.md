# An indel that was said to be left out was filled with zeros

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** A BED with the major allele first had a mirrored indel, and a record `A .` at its position. The notice said that the indel was left out,
but all the site's people had a dosage of 0, carriers included. So it was with a SNP on the other strand, and with the two records in different files.

**Cause.** A record with one allele supplied any listed variant that the file did not, even one whose own record had been left out.

**Fix.** It supplies no variant that a record which was left out may be, in its own file or in another of mostly the same people. A true mirror, in a
file whose order is not in doubt, does not prevent it.

**Cost.** Real files lost nothing more.

**Test.** `a_record_without_alt_does_not_fill_a_variant_that_was_left_out` in `crates/genotypes/tests/genotypes/shared_positions.rs`, and `tests/e2e/test_shared_positions.py`.
