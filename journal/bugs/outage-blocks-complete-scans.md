# Several coordinators serve nothing while too few sites count

**Status.** Open.

**Found by.** An outside test of [the confirmed reads](former-primary-denies-scans.md).

**How it showed.** One of three sites was away, and another had restarted. No complete scan could be exported.

**Cause.** Every answer needs a round of the sites, lest a coordinator that is cut off serve an analyst whom another has revoked.

**Fix.** Coordinators also pass revocations to each other directly. So we let one without its sites serve complete scans, which cannot change, while it heard all the others.
An outside test then replaced both of two coordinators, revoked an analyst and brought the old pair back. They heard each other, and served that analyst. We undid the change.

**Test.** `test_two_coordinators_serve_a_complete_scan_while_most_sites_are_away` and `test_two_coordinators_say_why_a_scan_waits_while_most_sites_are_away` are expected to fail.

## Known issue: The ledger, rank 20

**With several coordinators, nothing is served while too few sites count,** as when one of three is away and another has restarted since. An only coordinator then serves finished scans, but its lists and look-ups fail.

**Meanwhile.** Bring back the absent site.

**Shown by.** `test_two_coordinators_serve_a_complete_scan_while_most_sites_are_away`
