# Several coordinators served nothing while too few sites counted

**Status.** Open for lists, look-ups and unfinished scans.

**Found by.** An outside test of [the confirmed reads](former-primary-denies-scans.md).

**How it showed.** One of three sites was away, and another had restarted. No complete scan could be exported.

**Cause.** Every answer needed a round of the sites, lest a coordinator that is cut off serve an analyst whom another has revoked.

**Fix.** Coordinators also pass revocations to each other directly. So one that has lacked its sites for five seconds serves complete scans, which cannot change, while it hears all the others.

Other answers still need the sites. We did not try to serve them as unconfirmed, since a client would then stay with a coordinator that is cut off while another has the newest state.

**Cost.** None was measured.

**Test.** `test_two_coordinators_serve_complete_scans_without_the_sites_while_they_hear_each_other`. `test_two_coordinators_say_why_a_scan_waits_while_most_sites_are_away` is expected to fail.
