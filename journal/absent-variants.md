# Where is an absent variant homozygous REF?

A sequenced file has only the variants that its people carry. An absent one must be a zero where they were sequenced, or the freeze shows which sites have a carrier. It must be missing elsewhere, or calls are made up.
Outside tests found both sides of a case-control site on different sides of that line: [138 false hits in 400](bugs/exome-fills-whole-genome.md) from exome cases, [90 in 100](bugs/gap-filled-with-reference.md) from a lost file, and [ten genes of ten](bugs/pools-take-unsequenced-people.md) from imputed people in pools.

## Options

Only the first two and the last were built. The others were rejected by reasoning.

| option | outcome |
|---|---|
| Fill each chromosome that a file has a record of, as 0.5.0 did | The false hits above. |
| Take a file for an exome if it lacks two thirds of the common variants | An exome with 45% of the list passed for a genome. Any other share has the same fault just above it. |
| Fill a variant if the file has its common neighbours | An intron between two captured exons is filled. |
| Compare the absent variants with the file's singletons, as in the Good-Turing estimate | It needs no declaration, but an exome that has most of a list with rare variants passes. |
| Never fill without a declaration, and leave the rest missing | A genome loses its rare variants with only a notice, since those with a record would show a carrier. |
| **Declare the targets, infer them only where that is safe, and otherwise stop** | Chosen. |

## The rule

A *batch* is the sequenced files with the same people and targets. It gives a zero only where it *covers* a variant, which one method decides.

- **Shares never earn a zero.** Without a declaration, a batch is a genome only if it has all of the list's common variants. Lacking most of them only makes it missing outside genes. Other sequenced files can contradict a batch but never vouch for it, since two exomes agree with each other.
- **A declaration can be contradicted.** Lacking something that predicts 20 alleles or records has a chance of 2e-9, and shows nobody's rare variant. The share of carriers in other files leaves out one for each file, because a file of one person has a record only if that person carries it.
- **No rare record decides what is missing.** A record with under ten carriers is dropped where its absence would be missing. A gap reaches to the next common records, and a run of lacking genes to the next genes with ten records.
- **Stops may depend on anything,** since they stay at the site.

With the rule, the exome cases and the lost file gave no false hit, and each case of annotations or indels that did not fit stopped the import.
In one simulation of five sound genome sites, in batches of 1 to 1,000 people with `targets = "genome"`, all 1,416 listed variants and 48 pools that had an estimate counted everybody. Without that declaration, the site with a batch of one person was stopped even under a list with frequencies.

The importer's revision rose to 10. A store of revision 9 is confirmed without its files if the site declares neither `absent = "ref"` nor annotations. Any other is [compared with its files](earlier-stores.md).

## One absent variant

The first rule also left a batch missing at any variant for which the list or the site's other files predicted 20 alleles. That [erased variants that only cases carry](bugs/variant-of-cases-erased.md), and [showed the carriers of another ancestry](bugs/other-ancestry-shows-carriers.md).
The files cannot tell a variant without carriers from one that quality control removed. Only the last option was built.

| option | outcome |
|---|---|
| Always give a zero within the targets | Filters remove common variants from single batches, and each would be a false hit. |
| Stay missing, with a notice | The strongest signals still get `BETA` 0. To show no carrier, the controls' few real ones would have to go too. |
| Always stop | Batches of two ancestries could never be imported without a waiver. |
| **Let only a listed frequency of 5% make a batch missing. Stop if the variant may be that common or the kit is unknown, and otherwise give a zero and a notice** | Chosen. |

## What the rule cannot see

The limits are choices, and were tried only on synthetic files. Those that give zeros are [a known issue](bugs/removed-variant-is-zero.md).

- A variant that only cases carry is missing in the controls, with a notice, if the list gives it a frequency of 5%. So is a gene under `targets = "genes"`, if the controls should have 20 records there and have none.
- One rare record of a common variant can split a run of lacking ones into two that are too short for a gap. Finding those would take a further reading of the files.
- A variant under 5% that quality control removed from a file, or that lies in a short stretch within the declared targets that was not read, is a zero.
- A pool counts as covered if its batch lacks only a small part of the gene, or a part that all the site's batches lack. So it does if the batch has no file of indels.
- Under `targets = "genes"`, a small batch has too few records to show that it lacks a small gene.
- In a file of merged batches, a listed variant without any record is a zero for everybody, even for those whose calls around it are missing.
- Annotations that predate all of a site's people cannot be told from ones that leave out introns.
