# A failed check counts only against one trait, and only until any of its values changes

**Status.** Open.

**Found by.** An outside test of [doubted scans](../doubted-scans.md).

**How it showed.** All of one site's phenotypes were shifted by a row against its ids. The scan of a trait with a strong hit was doubted, but the next scan, of a weaker trait, had the checks `passed` and was exported.
After one value of a reversed trait was corrected, a scan of one of its chromosomes was exported without a notice.

**Cause.** A site keeps each finding under a digest of the trait's whole column. Shuffled people concern every column, and a column with one new value has another digest.

**Not yet tried.** The finding could name its trait, count against every trait if it is one of shuffled people, and last until a check refutes it. A site that has corrected its file would then need a genome-wide scan before any region or fit.

## Known issue: Wrong answers, rank 50

**After a check has found that a site's genotypes and phenotypes are of different people, its other traits still pass.** Only those with strong hits of their own are doubted.

**Meanwhile.** If any scan is doubted for that reason, use no scan with that site until it has checked its ids.

**Shown by.** `test_shuffled_people_count_against_every_trait`

## Known issue: Wrong answers, rank 52

**A site forgets that a trait is reversed once any of its values changes.** Regions and fits of that trait then pass, until a genome-wide scan finds the error again.

**Meanwhile.** After a site has edited a doubted trait, repeat the genome-wide scan first.

**Shown by.** `test_one_corrected_value_does_not_clear_a_reversed_trait`
