# `--x-males 0/1` showed the only person who had calls at one site

**Status.** Fixed. Only release 0.5.0 has it.

**Found by.** An outside test of the privacy guards.

**How it showed.** One woman's dosage filled her site's other 4,000 people, and was then halved in its men. `SE` gave 94% of her 200 genotypes, where chance gives 42%.

**Cause.** Halving makes the fill differ between the sexes, so the site's intercept no longer removes it.

**Fix.** The row is withheld as `few_people` if a site fills from under ten calls, and such a variant cannot be conditioned on. If a site's fills outnumber its calls, the sites must also share the fills' variance, as for [`--case-freq`](case-freq-shows-few-called.md).
Counting the term in the site's information was proposed. By our arithmetic it would not have been enough: her term is at most 450 against the others' 340, which is far from 90%, and the verdict would have depended on her genotype.

**Cost.** No hold. Such a scan takes one more round in a batch that has missing calls.

**Test.** `test_one_womans_dosages_do_not_fill_a_site_whose_men_are_halved`.
