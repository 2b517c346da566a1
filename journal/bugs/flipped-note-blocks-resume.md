# A flipped bit in a site's note of a cancel stopped that scan for good

**Status.** Fixed for the notes that this release writes.

**Found by.** An outside test of scans under load and faults.

**How it showed.** A site declined a scan as cancelled and advised `cofit scan resume`, but ignored every resume. The scan ended
`incomplete` each time. A restart did not help, and `doctor` passed. No row was wrong.

**Cause.** A site notes each scan's latest cancel or resume in `history_dir/accepted`, and ignores requests with a lower number.
The note had no checksum, so a flipped bit could raise its number, or turn a resume into a cancel.

**Fix.** The note ends with a checksum. A damaged note counts as none, as one that cannot be decoded already did, and the next
request that a coordinator shows replaces it.

**Cost.** Each note has 32 more bytes, and an earlier build takes such a note for none. Until a damaged note is replaced, that
site relies on the coordinator and the other sites to keep the scan cancelled. A note of an earlier build is still read without a
check, so that its cancel stands. If one is damaged, delete the file in `history_dir/accepted` whose name starts with the scan's
id.

**Test.** `test_a_scan_resumes_although_a_bit_has_flipped_in_a_sites_note` in `tests/e2e/test_cancel.py`, and the test in
`crates/site/src/gateway/accepted.rs`, which flips every bit.
