# The rules on conditioning ignore earlier lists

**Status.** Open.

**Found by.** The rules' author.

**How it showed.** A conditioning variant was refused, since it differed from an earlier one in five people. Once the list had gained a variant, the same scan ran.

**Cause.** A conditioning variant was compared only with earlier ones of the same list. [The rules](../closing-leaks.md) also ignored covariates, halved males and variants outside their window.

**Fix.** All four are compared now.

- Earlier variants are found in a new list by their names. One site that has the list's file answers for all.
- A gateway remembers the first 64 carriers of each earlier variant. A distant variant joins the nearby ones unless those carriers alone show enough differences.
- A scan that halves the males' dosages is also tested in each sex.
- A covariate and a conditioning variant of the same people count as versions of one column, so they must differ in nobody or in ten.

No site can read a variant that the new list lacks. Keeping its dosages would be a second store of genotypes, which no corrected import would reach.
So the distance check holds a new conditioning variant within 6 Mb of it. One that had passed before stays usable.

These gaps remain, and no fix of them has been tried. A variant goes unseen if a modified client named it falsely, or if it is listed but no longer in the files. So does a distant copy of an unlisted one.
A covariate is compared with a variant only singly, and as a count of its minor allele. And an earlier variant is not tested again in each sex against later ones.

**Cost.** A conditional admission takes one more round, and up to three in a list of over 20,000 variants. After a restart, the first one reads every earlier variant once, and needs their chunks to be readable.
After a new list, it reads the list's file once. No row is withheld.
Each new conditioning variant beside an unlisted one needs an approval, as after a change of the genome's build.

**Test.** `tests/disclosure/test_earlier_variants.py` and `test_a_near_copy_is_refused_after_the_list_has_lost_the_earlier_variant`. `test_a_conditioning_variant_is_compared_with_a_sum_of_covariates` is expected to fail.

## Known issue: One person's data, rank 50

**A conditioning variant is not compared with sums of variants and covariates,** nor with an earlier one that is still listed but has left the sites' files.

**Meanwhile.** Allow no column that is made from genotypes, and keep conditioning variants in the files.

**Shown by.** `test_a_conditioning_variant_is_compared_with_a_sum_of_covariates`
