# How is a fault in one batch found, even after the batches were merged?

## The problem

The import [compares the frequencies of a site's files](reversed-alleles.md#a-variant-that-only-one-batch-reverses), but only at a like ancestry and before a merge. It missed variants near one half, and set aside true associations between files of cases and of controls.
Calls that a merge had made up were found only by the header. Yet a batch's people stay next to each other, both in the store and in a file that bcftools has merged.

## Reversed alleles

| option | verdict |
|---|---|
| A deficit of heterozygotes, which needs no order | Mixed ancestries and bad probes give it too, and it is blind near one half. Not built. |
| Linkage between the files, at the import | It does nothing after a merge, and needs a second model of ancestry. Built only as the veto below. |
| **Judge each slice of the people against the other sites' votes** | Chosen. It is [the same model](learning-the-vote.md), and no further vote is opened. |

The workers measure their sample in up to eight slices of at least 64 people, so they send about nine times the bytes to their gateway. Slices that do not contradict each other form a group, and the groups are judged only if there are several.
So a site of one ancestry does no more searching than before. It took three versions to keep a sound site that is sorted by ancestry under 0.2%:

| version | HapMap's Europeans and East Asians lose | simulated Europeans and Africans lose |
|---|---|---|
| each contradicting slice by itself | 0.50% | 0.09 to 0.14% |
| groups, with the mean of their slices' linkage | 0.30% | 0.06% |
| groups, with the mean correlation shrunk by all their carriers | **0.04%** | 0 |

In 64 people an uncommon allele has so few carriers that its linkage is shrunk to nothing. It could then not vouch for a frequency that had drifted. HapMap's East Asians lose 0.03% as a site of their own.

The crate's own code then ran with 2% of the variants reversed in part of the first site. Each cell has the reversals caught and the sound variants lost. We did not measure the old rule here.

| the first site | people | the reversed part | caught and lost |
|---|---|---|---|
| simulated Europeans' array | 500 | a half; the middle quarter; the last 13% | 100%, 0; 100%, 0; 98%, 0 |
| Human Liver Cohort | 192 | a half; the middle quarter | 100%, 0.01%; none |
| mice | 388 | a half; the middle quarter; the last 13% | 100%, 0; 100%, 0; 76%, 0 |
| real Europeans, and then Africans | 320 | the Europeans; the Africans; five sixths of those | 100%, 0; 71%, 0.05%; 39%, 0.03% |
| real Europeans, and then East Asians | 320 | the same | 100%, 0; 81%, 0.06%; 49%, 0.03% |
| HapMap's Europeans, and then East Asians | 630 | the East Asians | 94%, 0.06% |
| simulated Europeans, and then Africans | 1,000 | the Europeans; the Africans | 100%, 0; 76%, 0.08% |

A batch is found once it fills most of a slice. A slice that straddles two batches dilutes its group, which matters at a distant ancestry.

## True associations

A variant whose frequencies mirror between two files is now kept if its correlations with neighbours have the same signs in both. Only neighbours whose own frequencies are plainly not mirrored count, so two reversed ones cannot vouch for each other.
The test has 0.38 in controls and 0.62 in cases. We have no real files of cases and controls to measure it on. An association without such a neighbour is still set aside at that site, with a warning.

## Calls that were made up

A slice that was filled with one allele has no copy of some alleles that are common in another slice. Ancestry removes alleles too, but leaves more of them merely scarce. The import counts both in 1,000 records, for every two of up to 32 slices.

In numpy we tried ten sound cohorts, several of them sorted by ancestry, in 195 samples of their variants. None raised an alarm. The highest ratio of absent to scarce alleles was 0.25 in all 2,504 people of 1000 Genomes,
1.3 in its sequenced chromosome 22, and 3.3 in a simulation of ten cohorts. We had planned a limit of 4, and took 10. Slices of 60 people were too small by calculation, since chance could lose one haplotype of a short region, so they have 100.

With the limit of 4, a tenth of the variants filled in half of the people was caught in all trials of eight cohorts. It was caught in none of the two in which the filled half had another ancestry than the rest. A fiftieth was caught in six cohorts.
An attack then failed a sound sequenced file, whose first hundred people were one pedigree with private alleles. An allele must now be common in a quarter of the slices. That cut the highest sound ratio to 0.8,
and with the limit of 10 the catches above stayed, except that one cohort's fiftieth fell from 9 to 6 trials of 10. A file needs 200 people, and the batch must fill a slice.
