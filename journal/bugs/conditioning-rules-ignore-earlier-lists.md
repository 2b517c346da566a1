# The rules on conditioning ignore earlier lists

**Status.** Open.

**Found by.** The rules' author.

**How it showed.** A conditioning variant was refused, since it differed from an earlier one in five people. Once the list had gained a variant, the same scan ran.

**Cause.** A conditioning variant is compared only with earlier ones of the same list. [The rules](../closing-leaks.md) also ignore covariates, halved males and variants outside their window, which no test shows.

**Fix.** None yet. Earlier variants could be found in the new list by their positions.

**Test.** `test_a_near_copy_of_a_conditioning_variant_is_still_refused_after_a_new_list` is expected to fail.
