# A site's weight beyond the integers' range could be worked out

**Status.** Fixed before any release.

**Found by.** A review of the gate's short rounds, by reading.

**How it showed.** It was not run. It needs one site whose people times its trait's variance exceed about 1e13, as an income in yen could.

**Cause.** Such a site sent a known limit in place of its weight, so the total gave the other sites' sum. The next round added the weights as floats, and the difference was that site's own blurred weight.

**Fix.** The site sends secret noise, which is 256 times any sum of the others.

**Cost.** Weights from about 1e9 on take one more round in each job.

**Test.** `a_weight_that_is_out_of_range_does_not_open_the_other_sites_sum` in `crates/regression`.
