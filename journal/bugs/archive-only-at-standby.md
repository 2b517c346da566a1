# A retired scan's file at a standby gateway is neither counted nor read

**Status.** Fixed.

**Found by.** A recorded load after the fixes of lost data. It had 317 scans, 180 faults and 132 retirements, and lost no row.

**How it showed.** A scan ran and was retired while a primary was down. After its return, `doctor` failed although five sound files existed. Where that file was the last copy, `recall` said that no archive had the rows.

**Cause.** The coordinator asked only the gateway that serves, as it did for [rows that are not retired](rows-only-on-standbys.md).

**Fix.** A gateway that stands by verifies and gives its archive too. A site counts as one copy, with what either of its gateways has.

**Test.** `test_the_last_copy_is_read_from_a_standby_while_its_primary_serves`.

**Cost.** Each check of the archives also asks the standbys.
