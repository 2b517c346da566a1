# A flipped bit in the record of listed people stops every scan

**Status.** Open.

**Found by.** An outside test of faults under load.

**How it showed.** One bit of `inputs/listed` in `history_dir` flipped. After the gateway's next start, scans waited for `phenotypes confirm`. The message and `doctor` were right.

**Cause.** The record has one copy, which nothing mends.

**Fix.** None yet. A second copy in `state_dir` could replace a damaged one.

**Test.** `test_a_flipped_bit_in_the_record_of_listed_people_stops_no_scan` is expected to fail.
