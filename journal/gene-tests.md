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

`absent = "ref"` applies only on chromosomes of which the file has a record, since sites keep a file for each chromosome. A record that the import sets aside stays missing. Only carriers give a file a record, so that shows a carrying site. The usual doubt of an indel whose mirror a file lacks is therefore dropped for sequenced files.

## Masks

A mask is the sum of those of its units that the scan publishes, each after its own fill. A linear or logistic fit uses the trait only through its products with the columns, and the mask's product is the sum of its units'. So every rule that the units have passed carries over, and a mask needs no gate.

Each part of that definition is needed. In a simulation of 160 genes, these are the genes in which subtracting one scan's rows showed something more, although each mask passed the carrier filter:

| mask | one person's trait | one site's sum | a withheld variant |
|---|---|---|---|
| REGENIE's: the largest dosage of all variants | 47 | 58 | 19 |
| the sum of all units | 0 | 0 | 43 |
| the largest of the published units | 78 | 87 | 0 |
| their sum, capped at 2 | 15 | 18 | 0 |
| their sum | 0 | 0 | 0 |

What remains is the mask's sum of squares, which counts the people who carry two units. So nobody may choose the units: they come from the frozen list, and a gene that the scan has only in part gets no mask.
The sites repeat the units' fits to learn which are published. Signed rows would not do, since a fill needs the unrounded mean.

Cox's risk sets, other codings and cases' counts are outside the argument. Conditioning is refused because its rules look at one variant at a time, and a reduced scan because a unit's row and its mask could differ in one site.

The kernels and the store assume dosages up to 2. So the gateway holds a few hundred masks in memory, and answers the exact rounds' tasks itself. No kernel changed.

## Time

`bench/genes.py time --genes 500` scanned 100,000 people at four sites, with 11 covariates, twice on a busy machine. The largest site has about half of them.

| trait | seconds without masks | with 2,000 masks of several units |
|---|---|---|
| quantitative | 2.0–3.1 | 10.3–11.4 |
| binary | 5.2–5.3 | 24.1–24.4 |

That is 4 and 9 ms for a mask, on the largest gateway's one thread. An exome of 620,000 people was not run. By proportion its 80,000 masks would take about half an hour, or over an hour for a binary trait, besides the round trips of 1,500 steps. Parts that are published one by one, and sums at the workers, would shorten that.

A scan of 20,000 genes in 8,000 people fitted 31,703 masks. A second gave the same bytes, although two workers, a gateway and the coordinator were killed during its masks.

## What is not built

A site's request for consent to a new freeze does not count the pools that changed in under ten people. The store keeps no earlier dosages to compare with.

Neither Debian nor conda-forge has REGENIE, so it was not run. `tests/e2e/test_genes.py` makes the pools from everybody's genotypes and fits them with statsmodels.

## Calibration

`bench/genes.py calibration --traits 15` scanned 2,000 genes in 20,000 people, for traits that none of them affects. These are the false positives among 30,000 tests, over nominal. At 1e-4 only three are expected.

| null | ACAT-V at 1e-2, 1e-3 and 1e-4 | burden | gene |
|---|---|---|---|
| normal | 0.99, 0.83, 1.00 | 1.08, 0.80, 0.67 | 1.12, 0.80, 0.67 |
| variance grows with age | 1.04, 1.03, 2.00 | 1.09, 1.03, 1.00 | 1.09, 1.07, 1.33 |
| 10% cases | 1.04, 0.97, 1.00 | 1.07, 1.10, 0.00 | 1.08, 0.97, 0.33 |
| 1% cases | 0.38, 0.33, 0.33 | 0.61, 0.43, 0.00 | 0.51, 0.33, 0.33 |

Relatives, sequencing errors and a gene's own linkage were not simulated.
