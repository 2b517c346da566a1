# The carrier filter's total can show one site's number of carriers

**Status.** Fixed.

**Found by.** A search for other caps, after [the capped sizes](shared-pass-shows-more.md) were removed.

**How it showed.** Each site counts its carriers up to a third of `min_carriers`, and the sites see the total. If all sites but one
reach that cap, the total gives the last one's count, which is then below 7 under `standard` and below 334 under `strict`. The total does not
say which site that is, or whether several sites fall short. With three sites, it leaves little doubt.

**Cause.** A site at the cap sends a known constant, and the sites see the total although they need only to know whether it is enough.

**Fix.** The sites first count how many reach the cap. If that does not decide, they count those below it, and add their counts only if they are three or more.
Otherwise one of them must make up the shortfall alone, and says only whether it does. Conditioning variants take the same rounds, in `regression/src/carrier_filter.rs`.

Without the cap, one site's carriers could pass the filter. Counting only the sites that reach the cap would withhold variants that have a few carriers at each of many sites.

An earlier design added two such counts as well. The sites first count how many are at the cap, and how many carry the variant below it. Three at the cap
pass with nothing more opened, and a lone site below it says only whether it has enough. Otherwise the total is opened as now, so no verdict changes. But the first
round tells the sites when that total is two caps and two sites' counts, and each of those two can then read the other's. The model drew 200,000 frequencies, evenly on
a log scale from 0.01% to 50%, under `standard`. These are the shares of the variants carried at three sites or more:

| sites | one count showed | two sites' sum would show |
|---|---|---|
| 3 | 10.6% | none |
| 4 | 3.4% | 3.0% |
| 5 | 5.6% | 0.7% |
| 14 | 2.7% | under 0.01% |

With three sites, the verdict still tells a count of six from a lower one.

**Cost.** Up to two more rounds in a batch with rare variants. A variant is newly withheld if exactly four sites carry it, two of them with under six carriers each and six or more together.
The table's last column bounds how many those are.

**Test.** `the_carrier_filter_does_not_show_the_count_of_the_one_site_below_its_cap` in `testing/attacks/tests/protocol/scan_groups.rs`, and
`counts_below_the_cap_are_added_only_if_three_sites_have_them`.
