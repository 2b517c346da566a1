# A request key accepted options that select more only on a new freeze

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** A freeze added chromosome 22, and a command changed from `--chr 1-21` to `--chr 1-22` but kept its
key. It returned the old scan, which lacks that chromosome.

**Cause.** The options were applied only to the old freeze, where both select the same, and the request did not record
them.

**Fix.** A request's nonce now records a digest of `--region`, `--extract` and `--sites`
(`crates/cofit/src/scan/nonce.rs`). Once there is a later freeze, a key gives its scan only for those same options.

**Cost.** No format changes. The nonce has 64 random bits and not 128. After a new freeze, options that are only
reworded are an error too. A scan that an earlier release submitted records no options, so its key is still compared on
[its own freeze alone](earlier-request-key-accepts-wider-options.md).

**Test.** `tests/e2e/test_request_keys.py::test_a_key_rejects_options_that_select_more_only_on_a_new_freeze`.
