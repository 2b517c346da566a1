# A second reader's attack on codings, case frequencies and heterogeneity

## Wrong values and exports: none found

Seventeen scans ran on 11 unequal sites with 7,220 people and 42 variants. They combined the three options with X, halved males, 30% missing calls, a site that
lacks a variant, monomorphic sites, a site without cases, separated people, filters, offsets, site covariates, conditioning, and no site intercepts.

| compared with | result |
|---|---|
| statsmodels, pooled | `BETA` and `SE` within 1e-7 |
| numpy | case and control alleles within 4.2, of 11 allowed |
| statsmodels at each site | all 102 tests of heterogeneity equal |
| additive scans of dosages recoded beforehand: 400 rows under `ML`, `LOGF` and Firth | the same methods, and estimates within 1e-7 |

Two false alarms were the reviewer's: files written with six digits moved recessive estimates by 3e-6, and quantitative offsets were not scaled.
TSV, Parquet and GWAS-SSF exports with `INFO`, frequencies and tests together passed `verify`, with and without the ledger.

## Leaks

Each passed `standard`. [Overlapping strata are now held](bugs/options-in-overlapping-strata.md). The third has [since been fixed](weighing-differences.md).

- **One woman's trait, to 0.001.** An X variant had 40% heterozygous females and one homozygous one. A recessive scan less an additive scan of males gave her value, though not her name.
  Chance cannot do this, as the rule wants 40 expected homozygotes. An artefact of calling can. A fix needs each person's sex in the store.
- **One carrier among 15 male cases,** from the case frequencies of everyone and of women. That is an ordinary pair of scans for breast cancer. Ten people satisfy the
  distance check, and nothing counts [the carriers in a difference](bugs/difference-carried-at-one-site.md).
- **A named site's case alleles, with a correlation of 0.986.** A filter left out three sites of equal size with 200, 2 and 2 cases. **This needs no option:** without
  `--case-freq`, the difference of `BETA`/`SE`² had a correlation of 0.984 with that site's score. The pair check counts three sites, and weighs them only if they are a privacy group.
  The one fix is a share check on each set of sites by which two scans differ.
- **A named site's term of Q.** A filter left out sites of 200, 19 and 19 people. All 20 terms were right to within 1. That share check would only raise the sizes needed, since a site can abstain at any size.
- **A substituted lead.** The sites accept a weaker significant variant. Its test is right for that variant, and the true lead has `NA`, as if sites had abstained.
  A reader has every row, and could warn of it.

By reading only: a list of over 128 MB compressed, about 20 million variants, was found to be too large for the leads only after the last row.
A list is now loaded under the same limit as when its freeze was checked, which follows `peer_memory_mb`. No list of that size has been tried.

## The simulation's checkers

**Served rows.** Three checkers had begun to use the reader's own counter, which the reader already compares with the request. A row that was counted but could not be read
would have passed. They now ask for each row. `Durable` also requires that their number never falls, and that tests of heterogeneity never change.
It no longer takes those tests' columns for part of a row, which had failed sound scans.

**`--loci --first-seed 106`: the checker was wrong.** The ledger and eight of nine sites went back while the ninth was cut off. Simulated analysts keep no position, unlike the command
line, so nobody in reach knew of the scan. Giving them all a position would hide sites that fail to object. So "there is no scan" is now asked again by an analyst who remembers,
but only while every site that knows is cut off. That analyst was told of the rollback, and all rows came back.

**Fresh schedules** with `--loci`, from seed 1,000: 200 of faults and 30 of lost disks kept every promise. Seven of the latter first stopped in the simulation's own code, which added
three sites that were already members. It now adds the next three.
