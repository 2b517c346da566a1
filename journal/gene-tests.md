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

`absent = "ref"` applies only on chromosomes of which the file has a record, since sites keep a file for each chromosome. A record that the import sets aside stays missing. Only carriers give a file a record, so [the import fails](bugs/exclusion-shows-carrier.md) if that would show a few. The usual doubt of an indel whose mirror a file lacks is dropped for sequenced files. An exome [fills only the genes](bugs/exome-fills-whole-genome.md).

## A pool that changes

The plan was for a site's request for consent to count the pools that had changed in under ten people. An attack then [recovered two people's traits](bugs/changed-pool-shows-person.md) from pools that had each changed in 60.

| option | why not, or why |
|---|---|
| Only count the pools in the request. | It protects nobody by default, and a site that delegates its consents never sees it. |
| Withhold a pool that changed in one to nine people. | The attack passes it. |
| Keep the earlier dosages. | A store would no longer follow from its files, and no error could be corrected. |
| Withhold every changed pool for good. | Calling an exome again changes somebody in most pools, and would end all gene tests. A listed variant whose calls change shows as much, and needs only a consent. |
| **Withhold every changed pool until its site consents.** | It needs no threshold, and covers new, split and renamed pools. The request has the count. |

A digest of each pool would be smaller than its carriers, but would change whenever somebody left. The comparison is with the last dosages that the site allowed, so two freezes cannot add up to a change that neither shows.
The site's file is not in the ledger. The history says whether the site has ever had other genotypes, so a lost or stale file withholds all its pools instead of none.

## Masks

A mask is the sum of those of its units that the scan publishes, each after its own fill. A linear or logistic fit uses the trait only through its products with the columns, and the mask's product is the sum of its units'. So every rule that the units have passed carries over, and a mask needs no carrier filter.

Each part of that definition is needed. In a simulation of 160 genes, these are the genes in which subtracting one scan's rows showed something more, although each mask passed the carrier filter:

| mask | one person's trait | one site's sum | a withheld variant |
|---|---|---|---|
| REGENIE's: the largest dosage of all variants | 47 | 58 | 19 |
| the sum of all units | 0 | 0 | 43 |
| the largest of the published units | 78 | 87 | 0 |
| their sum, capped at 2 | 15 | 18 | 0 |
| their sum | 0 | 0 | 0 |

What remains is the mask's sum of squares, which [counts the people who carry two units](bugs/double-carrier-of-a-mask.md). So nobody may choose the units: they come from the frozen list, and a gene that the scan has only in part gets no mask.
The sites repeat the units' fits to learn which are published. Signed rows would not do, since a fill needs the unrounded mean.

Cox's risk sets, other codings and cases' counts are outside the argument. Conditioning is refused because its rules look at one variant at a time, and a reduced scan because a unit's row and its mask could differ in one site.

## Pairs of units

With site intercepts, a pair's product comes only from the sites that carry both units, and [that could be one](bugs/mask-shows-one-sites-product.md).

| rule | why not, or why |
|---|---|
| Three sites carry two units of the mask. | A mask less a smaller one leaves only the added units' pairs. |
| Each unit meets some other at three sites. | The mask of two classes, less each class's, leaves only the pairs between them. |
| Each pair meets at no site or at three. | It is safe, but one pair of variants from different ancestries would cost a large gene all its masks. |
| **The same, for all pairs that are in the same masks together.** | No subtraction of one scan's masks can part those. |

Genes that overlap are therefore in one part and one block. Of about 700 masks in 62,000 people at 14 sites, and 470 in 620,000, the rule withheld none. Synthetic variants have one frequency everywhere, so real masks will lose more.

## Time

The kernels and the store assume dosages up to 2, so the gateway answers the masks' exact rounds itself. The first version held each mask as a number for every person, and each round passed over everybody. It was one job.

| change | what it does |
|---|---|
| A mask is a list of its carriers. | The workers send only those, and a linear fit reads nobody else. Up to 2,048 masks share their rounds, where 54 did at 620,000 people. |
| The other people's logistic sums come from the kernels. | The gateway asks them about a variant that nobody carries, and replaces the carriers' terms. That reuses the series and the bounds of rare variants. |
| Masks come in parts, of which three run at once. | Each is published when it ends, so a lost node repeats at most three. Nine million variants have 47. |

`bench/gene_costs.py genes` gives the CPU time of all nodes at 14 sites, with nine own covariates and the default policy, on a machine with a load of 150 to 350. At 62,000 people the two programs ran in turn three times, and the table has their ranges.
At 620,000 the new one ran once, with 1,190 masks of 7 units. A mask's time includes the repeat of its units' fits, and each part's preparation. The three changes were not timed apart.

| trait | ms for a mask at 62,000, before | after | at 620,000 | ms for a pool at 62,000 | at 620,000 |
|---|---|---|---|---|---|
| quantitative | 8.3–11.7 | 2.6–5.2 | 7.3 | 0.0–0.4 | 0.7 |
| common disease | 12.6–16.8 | 4.8–6.4 | 15.7 | 0.4–0.9 | 1.2 |
| rare disease | 24.9–27.8 | 14.0–21.4 | 26.4 | 4.5–5.0 | 3.5 |

By proportion, 100,000 masks take 0.2 to 0.7 core-hours, against a target of one. An earlier run with only 475 masks, which share the preparation among fewer, gave 11, 29 and 38 ms. A hundred thousand pools take 70 to 350 core-seconds, which is at most 1.3% of a scan's 7.5 core-hours.
Neither an exome's full size nor imputed units, whose lists are long, were run. In a profile the masks' largest single cost is gathering their carriers' rows, which each round does again.

Sums at the workers were not built. A gene's units lie in several chunks, and so on several workers.

## Beside REGENIE

`bench/regenie_genes.py --people 60000 --genes 200` gave REGENIE 4.1.3.1 everybody's genotypes in one file, with a dummy for each of eight sites. cofit ran under its default policy. The binary trait had Firth's fit in both.

| rows | in both | quantitative: median and largest difference in `BETA` | binary | correlation of z |
|---|---|---|---|---|
| pools, against REGENIE's masks of the unlisted variants | 380 | 0, 5.5e-4 | 4e-6, 1.5e-3 | 1.000000 |
| masks of 1% in genes with nothing withheld, against `--build-mask sum` | 364 | 5e-5, 0.014 | 1.7e-4, 0.007 | 0.99999 |
| all masks, against the same | 878 | 6e-5, 1.2 | 1.9e-4, 3.1 | 0.980 |
| all masks, against REGENIE's default maximum | 878 | 1.1e-3, 1.2 | 3.1e-3, 3.1 | 0.980 |

Of the quantitative pools, 341 agree within 1e-5. In each of the other 39 REGENIE counts fewer people, since it takes somebody without any call as missing, where a pool has zero.
The two programs also fill a listed variant's missing calls differently. The large differences are only in narrow bins and in genes with a withheld unit, where the two masks need not have the same variants.

Of 49 genes with an effect, cofit's test and REGENIE's `GENE_P`, which has SKAT-O too, found the same 39 for the quantitative trait and the same 41 for the binary one. Of 149 others, 4 and 9 were below 0.05 in cofit, and 9 and 7 in REGENIE.
All effects had one sign, which suits burden masks.

## Calibration

Before masks became lists of carriers, `bench/genes.py --traits 15` scanned 2,000 genes in 20,000 people, for traits that none of them affects. These are the false positives among 30,000 tests, over nominal. At 1e-4 only three are expected.

| null | ACAT-V at 1e-2, 1e-3 and 1e-4 | burden | gene |
|---|---|---|---|
| normal | 0.99, 0.83, 1.00 | 1.08, 0.80, 0.67 | 1.12, 0.80, 0.67 |
| variance grows with age | 1.04, 1.03, 2.00 | 1.09, 1.03, 1.00 | 1.09, 1.07, 1.33 |
| 10% cases | 1.04, 0.97, 1.00 | 1.07, 1.10, 0.00 | 1.08, 0.97, 0.33 |
| 1% cases | 0.38, 0.33, 0.33 | 0.61, 0.43, 0.00 | 0.51, 0.33, 0.33 |

With the lists, a smaller run of 2,988 tests for each null gave the gene's test 1.17, 0.94, 0.94 and 0.60 times the nominal at 1e-2, in that order.
Somebody who had not written the lists found no wrong mask in 24 scans with strong effects, a rare trait and a site without pools.

Relatives, sequencing errors and a gene's own linkage were not simulated.
