# `--case-freq` showed the few people who had calls at one site

**Status.** Fixed. Only release 0.5.0 has it.

**Found by.** An outside test of the privacy guards.

**How it showed.** A cohort of women had one man. The two frequencies less `ALT_FREQ` gave his Y at 300 of 300 variants, in one unheld scan. A pilot of one or of twelve sequenced people gave their exact allele counts in the same way.

**Cause.** The columns give the sum of the filled dosages. The rule weighed a site by its fills squared, and ignored how few calls its mean rests on.

**Fix.** [`batch/fills.rs`](../../crates/regression/src/batch/fills.rs) weighs a site by its fills squared over its calls, which is the variance of its part. Both columns are `NA` if any site fills from under ten calls, whatever it has consented to.
We found a further form by reading. If all other sites lack the same share, a multiple of `ALT_FREQ` cancels their fills, and leaves the site that lacks none, such as a cohort of men on Y. So each site also compares what that multiple leaves of it with what it leaves of the others.

**Cost.** No hold and no row. A batch of a scan with `--case-freq` and missing calls takes two more rounds.

**Test.** `test_case_frequencies_give_no_mean_that_fills_a_site`.
