# A client's certificate of version 1 is refused

**Status.** Fixed.

**Found by.** An outside test of what cofit depends on.

**How it showed.** psql logged in with a certificate from the recipe in PostgreSQL's manual. cofit blamed the key file, with `UnsupportedCertVersion`.

**Cause.** rustls parses the certificate to compare it with the key, and knows only version 3.

**Fix.** rustls gets the chain through a resolver. A key that is known not to match is still refused.

**Cost.** With a certificate of version 1, only the server notices a wrong key.

**Test.** `test_a_client_may_have_a_certificate_of_version_1` in `tests/operating/test_postgres_tls.py`.
