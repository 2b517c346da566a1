# A sound variant that was once outvoted stays missing

**Status.** Open.

**Found by.** An attack on [the vote on alleles](../reversed-alleles.md). Four of five sites shared an error, and outvoted the sound one. They corrected their files and a new freeze passed, but its three variants stayed missing, with an `N_CALLED` of 1,200 for 1,500.

**Cause.** What is missing at a site stays fixed while its genotypes do, since two rows would otherwise differ by its own sums. A sound site has nothing to correct, so the notice's advice to correct its files and import again cannot help.

**Fix.** None yet. The site could consent to a freeze that restores the variants, as it does when its genotypes change. The notice should then name that remedy.

## Known issue: Smaller broken promises, rank 5

**A sound variant at which a site was once outvoted stays missing there,** even after the other sites have corrected their files, and the notice still tells that site to correct its own. The rows are right for the remaining people.

**Meanwhile.** Before the first scan, have each site look at `cofit qc --reversed`. Afterwards, the list is drawn up afresh only when that site's genotypes change.

**Shown by.** `test_a_sound_variant_returns_once_the_sites_that_outvoted_it_are_corrected`
