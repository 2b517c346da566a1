# `doctor` passes PostgreSQL's settings when it cannot read them

**Status.** Fixed.

**Found by.** A reading of the [unreleased work](../../experiments/unreleased-work/README.md) that followed
0.2.0.

**How it showed.** With `fsync` off, `doctor` had no finding if the ledger's role could not read
`pg_stat_replication`.

**Cause.** An error of that query was taken for an empty list of unsafe settings.

**Fix.** The error is a failed finding.

**Cost.** None.

**Test.** `test_the_doctor_fails_if_it_cannot_read_the_settings`.
