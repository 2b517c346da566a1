# Copies at some sites hide a column from the subtraction check

**Status.** Open.

**Found by.** An attack on [the subtraction check](../subtraction.md#the-attack-and-why-the-older-rules-stay).

**How it showed.** Two admitted columns each equalled a third at half of the sites, and were noise at the others. The third differed from an earlier trait in one person, and passed.

**Cause.** A site that has an exact copy names only that copy, so no site proposes the column that is nearly equal everywhere. The rules that compare pairs still hold two traits on one scale, their cases and controls, and the multiples of a trait.

**Fix.** None yet. Each site could fit again without the terms of the proposals that left many people, but further copies would outlast any fixed number of such rounds.

## Known issue: One person's data, rank 30

**Columns that were made for the purpose can switch off the subtraction check.** If earlier columns equal a new one at some sites each, it can differ from a combination of scans in one person or one site. Plain differences of two traits are still held.

**Meanwhile.** Allow one version of each column.

**Shown by.** `copies_at_some_sites_do_not_hide_the_nearest_column` in `crates/disclosure`
