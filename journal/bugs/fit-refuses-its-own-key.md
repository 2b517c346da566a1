# A fit refuses its own request key after a freeze

**Status.** Fixed.

**Found by.** An outside record of requests under load.

**How it showed.** The same command failed after a freeze of unchanged data.

**Cause.** It built its request on the present freeze, and compared that with the key's.

**Fix.** A used key's options are applied to the freeze of its first fit, as `scan submit` does.

**Test.** `test_a_fit_keeps_its_request_key_across_a_freeze`.
