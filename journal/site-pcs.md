# Each site's own principal components

**The problem.** A cohort had to run plink2 and edit its phenotype file before it could adjust for ancestry. With `--site-pcs K`, the gateway
computes the components. They then are ordinary site covariates, so no new kind of total is opened.

## Choices

None was measured against its alternative. They were settled by what each would open or break.

- **Whose genotypes.** Everybody in the store would give one result for each freeze, but would go on using those who withdraw. The analysed people
  would let an analyst choose, and cost a decomposition for each trait. So it is everybody who has not withdrawn. A withdrawal deletes the file, ends a computation
  that is under way, and changes every component at one site. The pair check then holds new scans until a rebuild, even if they never analysed that person.
- **Which variants.** The first plan was the freeze's widely carried variants. A rebuild has no freeze, and must recompute every column, also on an empty disk.
  So the variants depend only on the store and on the range of the autosomes, which the sites copy from the freeze into the recipe.
- **Always 20.** With a search for just K, the first component would differ in its last digits between scans, which would then share no planes.
- **When.** The checks need the values, but admissions take turns, so computing there would stop everybody's scans. A job without rounds comes first. The
  computation belongs to no job, so another site's reconnection does not restart it.
- **The timeout.** A decline would be charged to the site. Instead the gateway reports that it is computing, which excuses its silence for as long as its workers answer.
  Polygenic fits use the same report. In a run with a site timeout of 4 s, a computation of about 80 s lost no site, and an ordinary scan finished meanwhile. With the worker paused, the site was lost after 6 s.
- **Outliers.** A duplicate can get a component to itself. Scans with K and K - 1 components then differ by nearly that person's genotypes. The outlier check
  holds such a scan. Dropping the component would silently fit another model than was asked for. With the components hidden from the checks, two tests of `test_site_pcs.py` fail.
- **The solver** is block Lanczos on the workers' exact products, in scalar code with a fixed order. The rounding of dosages is exact for hard calls, apart from the mean fill.
  Two components of ancestry match `plink2 --pca` to 1e-5 in each entry, and all 20 have a correlation above 0.99999.
- **The steps.** The eigenvalues of noise lie close together, and all 20 components took 30 to 102 steps to converge. Large sites stop after 14. By Chebyshev's bound, which ignores the restarts, that shrinks
  the error of a component whose eigenvalue is 50% above the noise by 1e-7. It was not measured at full size.

## Cost

`bench/site_pcs.py` at 620,000 people and 14 sites, **with only 2,500 variants,** of which about 540 were left after pruning. These are CPU seconds on a busy machine, from one run.

| | gateways | workers |
|---|---|---|
| the components, in 30 to 38 steps | 20 | 47 |
| quantitative scan with ten PCs from the files, twice | 4.5, 5.4 | 2.8, 3.0 |
| the same with `--site-pcs 10` | 4.5, 5.3 | 2.6, 3.5 |
| binary scan with ten PCs from the files | 10.7, 8.0 | 5.5, 6.0 |
| the same with `--site-pcs 10` | 11.3, 8.2 | 6.5, 6.2 |

That is 4.1 ns for each dosage and step. With the most variants, 50,000, it projects to 0.6 core-hours, and the same again for a site's share after each withdrawal there.
With 40,000 people and about 12,000 pruned variants, the components took 149 s.

## Families, beside BOLT-LMM

`bench/families.py` simulates 12,000 people at six sites, from three populations with an FST of about 0.01. Half are in families of four. The 22,000 variants lie on 22 chromosomes
of 4 Mb, with msprime's coalescent LD. Each trait has 300 causal variants on the odd chromosomes, which explain 40% of the liability. Ancestry explains 3%, and the family's environment 5%.
cofit had four PCs at each site. BOLT-LMM 2.4.0 fitted its infinitesimal model to the pooled data, with the site and four joint PCs. Each figure is the mean of four traits.

| trait | method | null chi-square | null P < 0.001, in 1,000 | causal chi-square | causal P < 5e-8 |
|---|---|---|---|---|---|
| quantitative | site intercepts | 3.80 | 89 | 21.5 | 70 |
| | `--site-pcs` | 1.17 | 2.3 | 19.2 | 62 |
| | `--site-pcs --polygenic` | 1.03 | 1.1 | 20.7 | 68 |
| | BOLT-LMM | 1.06 | 1.5 | 21.8 | 73 |
| 10% cases | site intercepts | 2.11 | 24 | 8.3 | 14.5 |
| | `--site-pcs` | 1.06 | 1.2 | 7.2 | 13.5 |
| | `--site-pcs --polygenic` | 0.98 | 0.9 | 7.1 | 13.0 |
| | BOLT-LMM | 1.01 | 1.2 | 7.4 | 14.8 |

- With PCs, the null means have standard errors of 0.02 to 0.03. PCs alone leave the relatives' inflation.
- The two options give 94% to 97% of BOLT-LMM's causal chi-square in each trait. Over each method's own null mean, that is 97% and 98%. The Z-scores have a correlation of 0.99.
- **The offsets shrink a quantitative `BETA` by 5% to 7%** at causal variants, against the scan without them. The prototype had found 2%. The likely cause is that relatives' traits, which enter
  the offset, carry the tested variant's effect. Binary traits' log odds ratios moved by 1% or less.
- The genome is a thirtieth of the real one, so predictions are as good as in a far larger cohort. There is no long-range LD, no admixture and no relative across sites. BOLT-LMM's mixture model, which suits these sparse traits, was not run.

## What remains

- The outlier check took each component alone, and [now takes them together](closing-leaks.md#site-pcs).
- A hold shows that some site has a duplicate or a person of unusual ancestry.
- The sites take the freeze's word for where the autosomes lie.
- A running scan that does not analyse somebody who withdraws keeps its columns, which that person's genotypes helped to make. It ends if the site loses them, or if it needs a new plan.
- A gateway's restart loses an unfinished computation.
- A new pass waits up to 20 s for its analyst's other scans, and so also for one that awaits its components.
- Pruning does not remove long-range LD, so a later component could describe the MHC or an inversion, and absorb associations there. [Such regions are now left out](bugs/site-pcs-absorb-a-locus.md).
