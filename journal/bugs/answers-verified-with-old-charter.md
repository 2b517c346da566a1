# Commands called true answers altered after a site's key rotation

**Status.** Fixed.

**Found by.** An outside test of the core under faults.

**How it showed.** With the analyst's first charter, `cofit traits` and a repeated `--request-key` failed with "a record
was altered". The second was new since 0.2.0.

**Cause.** Each command had to remember to bring the charter up to date before it verified anything, and these two did
not.

**Fix.** The one function through which the client asks for records does that after every reply that has or names a
signed record (`ask_with_charter` in `crates/client/src/reader.rs`). A new kind of reply does not compile until it is
classified there.

**Cost.** Some commands make one more small request, and a repeated key one more for each trait. This was not measured.

**Test.** `tests/e2e/test_request_keys.py::test_commands_with_the_first_charter_follow_a_sites_new_key`.
