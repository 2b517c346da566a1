# The ledger's TLS to PostgreSQL trusts what libpq refuses, and refuses what it trusts

**Status.** Fixed.

**Found by.** A comparison with psql on the same URLs.

**How it showed.** Under `verify-ca`, any certificate from a public authority passed. A `?` in the password hid `sslmode=require`, and an error printed the password's start. The default, `prefer`, verified nothing. The certificates from the recipes in PostgreSQL's manual were refused, even without an `sslmode`.

**Cause.** The system's authorities stood in for `~/.postgresql/root.crt`. The URL was split at its first `?` before the login was taken off. rustls reads neither X.509 version 1 nor a common name.

**Fix.** The roots are chosen as in libpq, and a server off loopback gets `verify-full`. No error quotes a part of the URL that a badly encoded password could have become.

- The driver's own parser still reads each host's URL. It cannot read the whole one, since it rejects `verify-ca`, `verify-full` and `sslrootcert`. The `url` crate rejects several hosts, and a `?` in a password.
- OpenSSL would have given libpq's checks exactly, but would be a second TLS library, in C, in every package. So `x509-cert`, which the driver already uses, parses the two older kinds, and `postgres/certificate.rs` checks their chain. It refuses any authority with name constraints or an unknown critical extension.

**Cost.** A deployment that relied on `prefer` across a network must name its root, or that mode. Unlike libpq, `verify-full` still falls back on the system's authorities, and revocation lists are refused.

**Test.** `tests/operating/test_postgres_tls.py`, which compares each case with psql, and the unit tests of `postgres/url.rs`.
