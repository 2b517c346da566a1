# An outage withheld variants for good

**Status.** Fixed.

**Found by.** An outside test of scans under load and faults.

**How it showed.** After a reduced scan was resumed to its end, 2,053 of 20,000 variants were `WITHHELD`, although the same scan without the
outage estimated them.

**Cause.** A variant with too few carriers on the remaining sites got a signed withheld row, which is final.

**Fix.** In a rerun the sites sign a withheld row only if the freeze withholds the variant on every site set. Any other variant that fails the
filter gets no row. It is `REFUSED`, and is counted on all sites when they are back.

Such a variant is counted twice, so the sites can subtract the two totals. That does not give one site's carriers:

1. The rerun stops at the filter. It reveals the capped count of carriers on the remaining sites R, and no sum of dosages. So the fit on all
   sites has no earlier sums to be compared with.
2. The difference of the two counts is the capped count over the absent sites G, which are whole privacy groups.
3. A rerun counts a variant only if every group carries it at no site or at three or more. The sites enforce that for G as for R. The
   difference is therefore zero or a count over a group in which three sites carry the variant. It is exactly what a rerun on G alone would reveal,
   which the rules already allow.
4. The rerun has passed the pair check against the scan on all sites, or that scan passes it later against the rerun. So G analyses people
   at no site or at three or more.
5. The coordinator and the analyst see no count. They learn that it fell short on R, as they did from the withheld row.

The scan on all sites [stops before this count](absent-sites-hold-variant.md) if G's analysed people carry the variant at only one or two sites. In a group of three or four, a member
can subtract its own part.

If a shared covariate varies at only some sites, the filter also counts how many of those have a carrier. The pair check ensures that
[G has none or three of them](recount-shows-carrier.md).

A row that is `COLLINEAR` or `NO_CONVERGENCE` on fewer sites stays final. Its sums on R have been revealed, and fitting it again would reveal
those of G.

**Cost.** A rerun counts these variants twice, since the coordinator first takes them for deferred ones. That was not measured. More reduced
scans end `incomplete` and need `cofit scan resume`.

**Test.** `test_no_variant_is_withheld_because_of_an_outage` in `tests/faults/test_lost_time.py`, and the simulation's checker `Exact`.
