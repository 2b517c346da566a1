# A site that comes to lack a variant shows its only carrier

**Status.** Open.

**Found by.** An outside test of the upgrade from 0.5.0.

**How it showed.** An exome site declared its targets, imported the same files again and consented to the freeze. All 40 pairs of rows of its rare variants outside the targets differed by its one carrier, and gave that person's trait to 0.00003 SD. Neither scan was held.

**Cause.** A freeze remembers only the outvoted variants and the groups of earlier ones. Nothing compares the sites that hold a variant with those that held it in a scanned freeze. Excluding a variant does the same, and by reading so does a list that gains frequencies.

**Fix.** None has been tried. A freeze could withhold each variant that one or two sites have gained or lost, until those give a consent of its own, as for [changed pools](changed-pool-shows-person.md).

**Cost.** None so far.

**Test.** `tests/known_issues/test_absent_variants.py`, which is expected to fail.

## Known issue: One person's data, rank 15

**If a site lacks a variant that it held in a scanned freeze, the old and the new row differ by that site's carriers.** If it has only one, they give that person's trait. New `targets`, an exclusion, or new frequencies in the list can cause it, and it needs only the consent `freeze`.

**Meanwhile.** Never share the exports of a trait from before and after such a change together.

**Shown by.** `test_a_site_that_comes_to_lack_a_variant_does_not_show_its_only_carrier`
