# Some sets of people that have changed are not compared with all others

**Status.** Fixed.

**Found by.** Attacking [the fix for rebuilds](rebuild-skips-distance-check.md) on paper.

**How it showed.** Under `strict`, everyone, men and women are scanned. All but one of the people of unknown sex are
then entered as men. After a rebuild men pass, and with the earlier scans of everyone and of women they leave that
person. A later outside test did the same under `standard`: one earlier scan that was near the stratum, with an approval
and another site's consent, switches the new test of that stratum off.

**Cause.** `strict` regresses a changed set only on the columns before it. By reading, four cases remain under either
policy. A scan of everyone is never tested, even if a rebuild has added one person who is in no stratum. A changed set
that has not been scanned again still excuses its exact complement. Under `strict` a changed set passes if it equals a
covariate. And strata of one privacy group, scanned alone, can leave a site that has joined that group.

**Fix.** A consent no longer switches the test off. `standard` tests every changed set. Where a combination equals a set whose difference from it
has been consented to, that site counts nobody, so the consented difference itself holds nothing. `strict` excuses a changed set only if it was first
admitted by consent to a difference from an earlier one, because it could never get three votes. In some orders of scanning that holds more scans than before, and in some fewer.

Under `standard`, [a changed set no longer excuses another trait's stratum](held-stratum-excuses-another.md) if part of the combination leaves a few people.

`strict` now also applies the test of `standard` to a changed set, beside its votes. That compares it with later sets, and tests one that was first admitted by consent.

A changed set is now also compared with the others as they were scanned, so one that was not scanned again excuses nothing. A combination that was already close to its last scanned version is passed over, since it adds only the edit.
Scans whose sites differ by one or two, as after a site has joined a group, are subtracted like scans of the same sites.

A scan of everyone is still not tested, and by reading needs no test. If a rebuild adds people to strata, those strata have changed, and each is tested against the new everyone. If it adds them to none, the scan shows just
the addition, to which the site has consented.

**Cost.** Nothing changes without a consent. In the test of routine rebuilds after a consent, none of 48 repeats is held, before or after.

**Test.** `an_earlier_consent_does_not_excuse_a_stratum_that_a_rebuild_has_changed` in `crates/disclosure/tests/checks/changes.rs`.
`a_changed_stratum_is_compared_with_later_ones_under_strict` is there too, as is `a_changed_stratum_is_not_excused_by_its_complement_that_was_not_scanned_again`.
`the_strata_of_a_group_do_not_leave_the_site_that_has_joined_it` is in `membership.rs`.
