# Codings and case frequencies: parts of a variant

A dominant or recessive scan, beside an additive one, gives the sums over each of the three genotypes. Case frequencies give the sums over
cases and over controls. One rule serves both: each such *part* passes the filters that a whole variant does, after the whole variant has.

## Where the dosages are recoded

- **In the decoders** there would be no extra pass. But the kernels rely on a record's fill values and on a major homozygote of 0 or 2, so each would change. Not built.
- **On a scale of 0 to 2,** the record keeps that shape, but the log-F penalty and the limits on `BETA` would be in the wrong unit. Not built.
- **Chosen: encode the recoded chunk again,** in memory (`kernels/src/recoded.rs`). No kernel knows of codings, and an ordinary scan pays one comparison for each task.
  A column that is mostly 1 gets 1 added, so that its record is sparse and the forecasts of its variance hold. A task's mean says whether that was done.

## What the first rules missed

The plan was the carrier count for each part, and a dithered sum. Working through subtractions added these:

| attack | rule |
|---|---|
| One site has nearly all homozygotes, or cases' alleles, of a variant that is widely carried | the test for a dominant site, on each part |
| A scan without a privacy group, or whose trait differs or is lacking at three sites, differs by one site's homozygotes | each such set carries the part at no site or at three |
| On X, a recessive scan less an additive scan of males is the homozygous females, who may be one person behind hundreds of males | a site counts at most half of the homozygotes that its heterozygotes imply |
| Two scans differ by 43 people, of whom three are cases | cases and controls are admitted as sets of people |
| A site has a few cases and all others reach the cap, so the filter's total follows those people through the genome | under ten called cases count for nothing |
| Scans of other covariates have other dithers, so their mean has the fraction that gives a lacking site's number of cases | the dither depends only on the site's key and the variant |

Asking for `--males` would give the true count of homozygous females, but would leave people of unknown sex out of every genome-wide scan.

## What remains

- The rule for X [now also counts the females](closing-leaks.md#codings-on-x), but does not ask whether one site has most of the homozygous females.
- A set of sites that all have under ten cases counts as carrying nothing. Only the distance check then limits its sum, to ten people or more.
- Homozygotes are not counted within the difference of two scans' people, just as [carriers are not](bugs/difference-carried-at-one-site.md). Nor are the cases of sites that analyse nobody.
- The sites have seen a part's sum by the time that one of them is found to dominate it.
- The number of called cases is never opened, so the test for a dominant site takes everybody's call rate for theirs.

## Checks and cost

The carrier count and the rules above, apart from the dither, were turned off in eight ways, one at a time. Each time, a test in
`tests/disclosure/test_parts_of_variants.py` failed. The count of a part's sites within a privacy group has a test, but was not turned off.

`bench/week.py 'option large (none|rec|dom|case)' --variants 2500 --threads 1` ran five scans of 620,000 people. These are single runs on a busy machine, in CPU ns a dosage:

| | ordinary | recessive | dominant | case frequencies |
|---|---|---|---|---|
| at first | 3.74 | 6.43 | 5.15 | 4.31 |
| skipping samples without weight, under a far heavier load | 4.51 | 7.41 | 6.41 | 3.82 |

The codings miss their target of 1.2 scans. The noise hides whether case frequencies meet theirs of 3%, and what the skipping gains.
We had expected the second encoding to cost most. The first profile of recessive scans showed page faults, and then the scalar `CarrierLimit` on the rare homozygotes, well ahead of it.
