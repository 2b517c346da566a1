# A revoked certificate of PostgreSQL is accepted

**Status.** Fixed.

**Found by.** An outside test of what cofit depends on.

**How it showed.** With `PGSSLCRLDIR` set, psql refused a revoked server under `verify-full`, and cofit logged in.

**Cause.** cofit knew two of libpq's three places for revocation lists, and ignored every variable that it did not know.

**Fix.** That folder counts as a revocation list. `is_obeyed` lists the variables for security that may pass, and any other is refused by name.

**Cost.** A coordinator whose environment has such a variable stops until it is unset.

**Test.** `test_no_variable_that_protects_a_connection_is_ignored` in `tests/operating/test_postgres_tls.py`.
