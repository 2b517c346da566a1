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

**Cost.** None so far, since nothing has changed.

**Test.** `the_carrier_filter_does_not_show_the_count_of_the_one_site_below_its_cap` in `testing/attacks/tests/protocol/scan_groups.rs`, which
is expected to fail.
