# The key `KEY/TRAIT` hid the scan of `KEY`

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** Once another scan had the key `s/y`, repeating a command with the key `s` failed.

**Cause.** The fix for request keys stopped at the first of the two forms that existed.

**Fix.** It fails only if neither form asks for the same.

**Cost.** None.

**Test.** `test_a_key_that_extends_another_does_not_hide_it` in `tests/e2e/test_request_keys.py`.
