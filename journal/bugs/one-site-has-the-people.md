# One site may have nearly all the analysed people

**Status.** Fixed.

**Found by.** An outside test of privacy.

**How it showed.** With 99% of them, the published estimates are its own.

**Cause.** A site's share was limited only among the genotyped people.

**Fix.** The [share check](trait-varies-at-one-site.md) weighs the analysed people as it does the trait. The limits allow for the consortium's own
imbalance, or one with a huge site could run nothing: a site with 96% of the genotyped may have nine times those odds among the analysed. Only a
consortium of one group can be that uneven, and the threat model says what its large site accepts.

The same limit applies within a privacy group, whose sum shows when a scan leaves it out. The pair check counts a group that one site dominates as that
site alone, so the second of two such scans is held, or refused if it is a rerun. A rerun is also refused if the remaining sites fail the share check.

**Cost.** [The measurements](../disclosure.md#what-the-rules-for-one-sites-sums-cost) give the share of scans held.

**Test.** `test_a_trait_that_few_sites_supply_runs_only_with_their_consent` in `tests/disclosure/test_one_site.py`, and
`crates/disclosure/tests/checks/sharing.rs`, which also runs uneven consortia.
