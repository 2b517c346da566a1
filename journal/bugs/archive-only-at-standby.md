# A retired scan's file at a standby gateway is neither counted nor read

**Status.** Open.

**Found by.** A recorded load after the fixes of lost data. It had 317 scans, 180 faults and 132 retirements, and lost no row.

**How it showed.** A scan ran and was retired while a primary was down. After its return, `doctor` failed although five sound files existed. Where that file was the last copy, `recall` said that no archive had the rows.

**Cause.** The coordinator asks only the gateway that serves, as it does for [rows that are not retired](rows-only-on-standbys.md).

**Fix.** None yet. A gateway that stands by should verify and give its archive too.

## Known issue: The ledger, rank 45

**A retired scan's file in a standby gateway's `archive_dir` is out of reach while the primary serves,** and `doctor` counts it as missing.

**Meanwhile.** Repeat `cofit ledger retire`. If that file is the last copy, stop the primary and recall the scan.

**Shown by.** none yet
