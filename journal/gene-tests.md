# Gene tests

How can rare variants be tested by gene, when most of them may not be published?

## Pools

Each site joins a gene's unlisted variants of one class into a pool, at import. A pool is an entry of the variant list, so the freeze, the carrier filter, the subtraction checks and every model treat it as a variant. No message and no kernel changed.

| rule | reason |
|---|---|
| A listed variant is in no pool. | Otherwise the pool's row less the variant's could be a singleton's. |
| A variant is in only one pool. | The pools of two overlapping genes could differ in one person. |
| The list follows a public frequency. | The consortium's own counts would show which variants are carried. |
| A variant is listed from 100 predicted alleles. | In a simulation of 620,000 people, a threshold of 40 found 56% of the loss-of-function genes for a trait that 30% had, and 100 found 68%. A listed variant that is withheld is lost to its gene. |
| The table of genes is in the list's digest. | All sites then agree on it at the freeze, and no analyst chooses it. |
| A sequenced file's absent variant is REF. | The freeze shows which sites hold a variant, which there would mean which carry it. |

`absent = "ref"` applies only on chromosomes of which the file has a record, since sites keep a file for each chromosome. A record that the import sets aside stays missing.

## What is not built

A site's request for consent to a new freeze does not count the pools that changed in under ten people. The store keeps no earlier dosages to compare with.

Neither Debian nor conda-forge has REGENIE, so it was not run. `tests/e2e/test_genes.py` makes the pools from everybody's genotypes and fits them with statsmodels.

## Calibration

`bench/genes.py --traits 15` scanned 2,000 genes in 20,000 people, for traits that none of them affects. These are the false positives among 30,000 tests, over nominal. At 1e-4 only three are expected.

| null | at 1e-2 | at 1e-3 | at 1e-4 |
|---|---|---|---|
| normal | 0.99 | 0.83 | 1.00 |
| variance grows with age | 1.04 | 1.03 | 2.00 |
| 10% cases | 1.04 | 0.97 | 1.00 |
| 1% cases | 0.38 | 0.33 | 0.33 |

Relatives, sequencing errors and a gene's own linkage were not simulated.
