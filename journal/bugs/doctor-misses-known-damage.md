# `doctor` calls a store sound that its gateway cannot repair

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** One bit was flipped in a store whose files were gone. The site declined scans, while `doctor` found no damage.

**Cause.** It reads only 16 chunks.

**Fix.** A node notes the chunk that it last failed to repair, and `doctor` reads that too.

**Test.** `test_doctor_reports_a_chunk_that_cannot_be_repaired`.
