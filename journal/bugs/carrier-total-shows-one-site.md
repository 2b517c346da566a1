# The carrier filter's total can show one site's number of carriers

**Status.** Open.

**Found by.** A search for other caps, after [the capped sizes](shared-pass-shows-more.md) were removed.

**How it showed.** Each site counts its carriers up to a third of `min_carriers`, and the sites see the total. If all sites but one
reach that cap, the total gives the last one's count, which is then below 7 under `standard` and below 334 under `strict`. The total does not
say which site that is, or whether several sites fall short. With three sites, it leaves little doubt.

**Cause.** A site at the cap sends a known constant, and the sites see the total although they need only to know whether it is enough.

**Fix.** None yet. Without the cap, one site's carriers could pass the filter. Counting only the sites that reach the cap would withhold
variants that have a few carriers at each of many sites. Sites cannot blind a sum from each other with a factor that they all know. So it
takes a secure comparison, which the protocol does not have.

A filter in two rounds was designed and modelled, but not built. The sites first count how many are at the cap, and how many carry the variant below it. Three at the cap
pass with nothing more opened, and a lone site below it says only whether it has enough. Otherwise the total is opened as now, so no verdict changes. But the first
round tells the sites when that total is two caps and two sites' counts, and each of those two can then read the other's. The model drew 200,000 frequencies, evenly on
a log scale from 0.01% to 50%, under `standard`. These are the shares of the variants carried at three sites or more:

| sites | one count shows now | two sites' sum would show |
|---|---|---|
| 3 | 10.6% | none |
| 4 | 3.4% | 3.0% |
| 5 | 5.6% | 0.7% |
| 14 | 2.7% | under 0.01% |

With three sites, the verdict would still tell a count of six from a lower one. The design is worth building once the case of two sites below the cap has an answer.
It costs a round in each batch, and a conditioning variant needs it too.

**Cost.** None so far, since nothing has changed.

**Test.** `the_carrier_filter_does_not_show_the_count_of_the_one_site_below_its_cap` in `testing/attacks/tests/protocol/scan_groups.rs`, which
is expected to fail.
