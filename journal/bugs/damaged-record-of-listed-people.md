# A flipped bit in the record of listed people stopped every scan

**Status.** Fixed.

**Found by.** An outside test of faults under load.

**How it showed.** One bit of `inputs/listed` in `history_dir` flipped. After the gateway's next start, scans waited for `phenotypes confirm`. The message and `doctor` were right.

**Cause.** The record had one copy, which nothing mended.

**Fix.** A second copy in `state_dir` stands in for a damaged one, and a running gateway mends both from memory every ten seconds. If both are damaged at a start, the site still asks its operator. Taking the present file for whole was rejected, since it may be half copied.

**Cost.** `state_dir` holds the ids of the phenotype file too, and both copies are read every ten seconds.

**Test.** `test_a_flipped_bit_in_the_record_of_listed_people_stops_no_scan` in `tests/faults/test_idle_damage.py`, and `a_damaged_record_is_mended_and_never_lets_a_cut_file_pass` in `crates/phenotypes`.
