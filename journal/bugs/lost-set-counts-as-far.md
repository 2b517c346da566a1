# Under `standard`, a lost set of people counts as far from every other

**Status.** Fixed.

**Found by.** Seeds 37 and 39 of `no_sequence_breaks_a_promise`.

**How it showed.** Everyone and men are scanned, and one person's sex is unknown at each of three sites, so a scan of women is held. One of those sites loses its disk,
and one man's sex is edited there. Women are then admitted, and the three scans leave those three people. Neither the loss nor the edit does it alone.
A remainder at that site alone is still held, for isolating a site, but only if another site proposes the combination. In seed 37 three people at three
sites count as twelve. In seed 39 three people at one site go unnoticed, as no site proposes the combination.

**Cause.** Other sites and the ledger restore a set's digest, but not its people, which the site recomputes from its files. If those no longer give
the set, `update_span` goes on without it and logs nothing. The site then proposes no combination with that set, and for one that another site proposes,
`Sets::differing` reports ten people, which is enough to pass. Under `strict` such a site casts no vote.

**Fix.** The round of counts also opens, for each earlier set, how many sites have lost it. If any has, a new set passes only if three other sites find it far from all combinations,
or if all sites confirm that it is an exact one. Otherwise the hold names the lost scan and advises a rebuild.

Counting nobody would have made the combination exact, which passes. Counting one person does nothing if every site has lost the set, since none then proposes it.

**Cost.** None while no set is lost. Afterwards each job tries to recompute it, until a rebuild.

**Test.** `a_lost_disk_and_an_edit_do_not_let_strata_leave_three_people` and `a_lost_set_holds_a_new_one_until_a_rebuild_unless_three_sites_can_vouch_for_it` in `crates/disclosure`. The suite now runs seeds 37 and 39.
