# The ledger's log can take a site past its quota

**Status.** Open.

**Cause.** [Another page](../keepers.md#a-quota-for-the-log) has the cause and the figures.

## Known issue: Memory, disk and speed, rank 20

**The ledger's log can take a site past its `ledger_quota_mb`,** since requests are refused only once most sites are full.

**Meanwhile.** Agree on similar quotas, and revoke the key of an analyst who floods the log.

**Shown by.** `test_the_log_does_not_grow_at_a_site_that_is_full`
