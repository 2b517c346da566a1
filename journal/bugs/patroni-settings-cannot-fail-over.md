# The documented Patroni settings cannot fail over in the C locale

**Status.** Fixed.

**Found by.** A test of the settings in `docs/ledger.md`, in the [unreleased
work](../../experiments/unreleased-work/README.md) that followed 0.2.0.

**How it showed.** Commits worked, but no replica took over in 300 s after the primary was killed. Patroni
logged `operator does not exist: name = bytea`.

**Cause.** In the C locale, `initdb` chooses the encoding `SQL_ASCII`, under which Patroni's queries fail.
`deploy/ledger.sh` always asked for UTF8, and the documented settings did not.

**Fix.** The settings ask for UTF8. A ledger that already has `SQL_ASCII` must be backed up and restored into a
new cluster.

**Cost.** None.

**Test.** None in this release. The unreleased `tests/operating/test_patroni.py` showed both the bug and the
fix.
