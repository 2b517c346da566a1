# A new freeze forgot which variants had been open without the groups' rules

**Status.** Open for a modified coordinator, and for traits whose sites weigh far otherwise than their sizes. Otherwise fixed.

**Found by.** An outside test of the privacy groups.

**How it showed.** One site of a group alone had 50 variants, which a scan on all sites published. Its neighbours gained them, and a reduced scan then gave that site's exact allele counts. The reverse order did too.
So did dividing the one group, for the variants that a site dominates in its new group. Merging the groups after a reduced scan had the same fault, which nobody had shown.

**Cause.** Each freeze decided alone which variants may be fitted without a group.

**Fix.** The coordinator summarises the scanned freezes, and the sites restrict the new census by that. [The design](../memory-of-freezes.md) has the rules and the options.

**Cost.** None in a consortium that has always had one group. After a division, rare variants cannot be fitted without a group. After a merger, the variants that an absent group did not share stay withheld.

**Test.** `tests/disclosure/test_earlier_freezes.py`.

## Known issue: One site's data, rank 85

**After privacy groups are divided or merged, two freezes' rows can differ by nearly one site's result,** if that site has a far larger part of its group's carriers among the trait's people than among everybody. A modified coordinator can also hide earlier freezes from the sites, which lifts the rules between freezes.

**Meanwhile.** Choose the groups before the first scan, and keep them.

**Shown by.** `test_a_stratum_that_one_site_dominates_is_not_shown_after_a_division`
