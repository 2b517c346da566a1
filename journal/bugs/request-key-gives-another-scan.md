# A request key gave a scan of something else

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** After a new freeze, a key that was used with `--chr 22` returned that scan for `--chr 6`. A key that was used
with `reduce` returned the reduced scan for `refuse`. A key ran a trait twice when the list of traits grew from one, and failed
after a freeze that lacked its variants.

**Cause.** The options were applied to the newest freeze, whose variant numbers cannot be compared with an older one's. So only
the model's text was compared. The rule for lost sites was never compared.

**Fix.** The client first asks for the request that has the key, applies the options to that request's freeze, and compares
everything that decides the rows. The coordinator makes the same comparison for simultaneous submissions.

**Cost.** A new request in the protocol, and two more round trips for each trait that is submitted with a key.

**Test.** The last three tests of `tests/e2e/test_request_keys.py`.
