# A lead that some people lack leaves a false second signal

**Status.** Fixed.

**Found by.** A reading of the notice on reversed conditioning variants, and then a test.

**How it showed.** The vote on alleles set a causal variant aside at a site with 5% of the people. Given that lead, its proxies still had p-values below 1e-6, from that site alone. The search took one for a second signal, and conditioned the first one's set on it. A flag needed over 10% of the calls to be missing. The same happened if a site's files lacked the lead.

**Cause.** A missing dosage takes a mean, so those people are not adjusted for the variant.

**Fix.** The search [bounds how far that can move a Z score](../finishing-fine-mapping.md#a-conditioning-variant-that-some-people-lack). It passes over a variant whose association this explains, and flags the locus as `UNADJUSTED`.

**Test.** `test_a_lead_that_the_vote_has_set_aside_at_a_site_leaves_no_false_signal`.
