# How do the sites find a variant at which one of them counts the other allele?

## The problem

[A forced REF](bugs/plink-forces-ref-without-trace.md), [stale dosages](bugs/calls-from-stale-dosages.md) or a liftover of positions alone can reverse a few variants, and leave the bytes of a sound file.
Their rows were wrong, with the status `OK`: a `BETA` of 0.109 for 0.277. The vote on the strand saw only whole stretches. The aim was to catch 95% of reversals at a like ancestry and 75% at a distant one, and to lose under 0.2% of sound variants.

## What is asked

The sites vote on each variant's commoner allele, on whether the other is rare, and on the sign of its correlation with the next eight. [The threat model](../docs/threat-model.md#the-votes-on-alleles) lists what that opens.

- **Only the margin is opened,** and not the votes on each side. That takes five bits for 14 sites in place of eight, and two reversed sites still lose to three sound ones.
- **Eight neighbours.** In numpy, sixteen caught about two points more at an African site and no more elsewhere, at twice the bytes.
- **No pair spans two chunks,** so one worker answers alone, and only a byte for each pair leaves it.
- **Variants that every site calls rare are skipped.** They cannot be reversed, and skipping them makes the common ones neighbours. Skipping all that most sites call rare lost four points at an African site.
- **Every site's limits depend on all sites' genotypes.** They had depended on its own. Two freezes then differed only by the votes of the site that had changed.

## How a site decides

These rules and the first hidden Markov model have since been [replaced by weights that each site learns](learning-the-vote.md).

These trials were in numpy, on the benchmark's cohorts of seed 0, with 2% of the first site's variants reversed. Each cell has the reversals caught, and the sound variants lost.

| rule | real sparse array | African | African array |
|---|---|---|---|
| more pairs lost than won, or below 0.1 where the others call the other allele rare | 91%, 0.00% | not tried | not tried |
| the same, with a limit on the frequency that the site learns from its sound variants | 98%, 0.01% | 88%, 0.14% | 75%, 1.0% |
| the same, with limits on the correlation from 0.35 to 0.5 | 96%, 0.02% | 89%, 0.08% | 63%, 0.32% |
| frequency and linkage added as log odds | 98%, 0.02% | 98%, 0.09% | 87%, 0.32% |
| the same, where a pair that agrees counts three times | 97%, 0.02% | 96%, 0.05% | 80%, 0.16% |

We built the last, and 28 tests of sound consortia then failed. It took a variant or two from many sound sites, since its threshold expects a few percent of reversals. The pooled fit should stay exact wherever nothing is wrong.

- A threshold that rose as reversals got fewer cut the African array's catch from 76% to 56%, with 0.3% reversed.
- Taking the likely variants once any had log odds of 5 still cost sound synthetic sites up to 14 of 3,000. Those had many weak contradictions, or a frequency near 0.4 in a band with no sound counterexample.
- So a *plain* reversal needs strong contradictions, or a rare allele that is opposed without ancestry to explain it. The likely ones are taken only if there are at most twelve for each plain one.

## Results

`bench/reversed_alleles.py accuracy` ran consortia of five sites. The first five cohorts are real, and the tuning saw their genotypes too. The others are simulated, with other seeds than the tuning, and their other four sites are European.
The last rules were chosen after a first run on these cohorts. The cells again have the reversals caught, and the sound variants that the first site lost. The other sites lost 0.000% in every run.

| the first site | variants | people | 2% reversed | 0.3% reversed | lost with none reversed |
|---|---|---|---|---|---|
| 1000 Genomes, sequenced | 9,020 | 100 | 99.6% of 522, 0.000% | 100.0% of 277, 0.000% | 0.000% |
| the same, imputed by minimac4 | 9,122 | 100 | 99.6% of 529, 0.000% | 100.0% of 281, 0.000% | 0.000% |
| Human Liver Cohort, an array | 59,977 | 85 | 99.3% of 1232, 0.009% | 99.5% of 550, 0.007% | 0.000% |
| 1000 Genomes, a sparse array | 53,969 | 76 | 97.5% of 1102, 0.017% | 99.0% of 487, 0.006% | 0.000% |
| heterogeneous-stock mice | 9,112 | 388 | 98.9% of 529, 0.000% | 100.0% of 280, 0.000% | 0.000% |
| European | 38,517 | 500 | 98.3% of 772, 0.003% | 99.6% of 459, 0.000% | 0.000% |
| European array | 3,150 | 500 | 99.5% of 424, 0.000% | 100.0% of 92, 0.000% | 0.000% |
| East Asian | 39,386 | 500 | 99.1% of 792, 0.008% | 98.5% of 467, 0.010% | 0.000% |
| East Asian array | 3,150 | 500 | 94.6% of 424, 0.032% | 97.8% of 92, 0.025% | 0.000% |
| African | 43,946 | 500 | 95.3% of 896, 0.086% | 96.7% of 519, 0.086% | 0.000% |
| African array | 3,150 | 500 | 74.8% of 424, 0.180% | 55.4% of 92, 0.099% | 0.000% |

**The African array misses the aim of 75%,** narrowly with 2% reversed and clearly with 0.3%. Its weak correlations often have another sign than Europe's, and few of its reversals are plain.
An earlier rule, which took the likely variants once one in 10,000 was plain, caught 77% and 66% there. It lost 0.24%, and 0.45% at a sound site of `cofit synth --preset diverse`, where the present rule loses 3 of 20,000.
The sites of `--preset borealis` lose none of 60,000.

`bench/reversed_alleles.py cost` took three freezes of 14 sites, on a heavily loaded machine. The new program was a less optimised build than 0.4.0, so the differences in time are too high if anything.

| | workers' CPU-seconds | gateways' CPU-seconds | bytes for each variant and site |
|---|---|---|---|
| 620,000 people and 2,048 variants, 0.4.0 | 0.35 to 0.43 | 1.1 | 32 |
| the same, with the vote | 1.2 | 1.2 to 1.3 | 46 |
| 7,000 people and 100,000 variants, 0.4.0 | 3.3 to 4.7 | 4.1 to 5.7 | 20 |
| the same, with the vote | 9.1 to 13.8 | 6.0 to 10.3 | 35 |

The bytes are all those on the loopback device: each site's upload, the totals, and its workers' answers. By count, the new votes upload at most 6 bytes for each variant.
Projected to 9 million variants, the vote adds about one core-hour over all workers, and half a minute at each gateway. No freeze of that size was run.

## Variants that are reversed together

The trials above reversed variants independently, and so hid that [reversed neighbours vouched for each other](bugs/variants-reversed-together.md).
A *run* is a set of variants that agreeing pairs connect, and none of which has the other sites' commoner allele. Our first remedy judged it first and as one variant, by the pairs that leave it and its most telling frequency. That needs no further vote.

- Taking every plain run cost the sound African array 0.38% of its variants. In numpy, a least length or a lower weight for the frequency cut that loss, but caught fewer runs at a like ancestry.
- So the plain runs are taken only if there are at most four other clearly opposed runs for each. In numpy, twelve caught more at a distant site, but lost 0.23% at the African one.

The table is from `bench/reversed_alleles.py accuracy` with 2% reversed, singly and with `--run 10`. The rule was chosen on these same cohorts, except the mice. With none reversed, each lost 0.000%.
The sites' secret limits differ from run to run, so the old rule's figures differ a little from those above.

| the first site | singly, before | singly, now | runs of ten, before | runs of ten, now |
|---|---|---|---|---|
| 1000 Genomes, sequenced | 99.6%, 0.000% | 100.0%, 0.000% | 42.1%, 0.015% | 96.6%, 0.000% |
| 1000 Genomes, a sparse array | 97.6%, 0.008% | 98.0%, 0.006% | 55.0%, 0.055% | 90.0%, 0.011% |
| heterogeneous-stock mice | 98.9%, 0.000% | 100.0%, 0.000% | 10.4%, 0.034% | 97.5%, 0.007% |
| European array | 99.1%, 0.000% | 100.0%, 0.000% | 15.8%, 0.042% | 100.0%, 0.000% |
| East Asian array | 94.3%, 0.028% | 94.6%, 0.014% | 25.0%, 0.018% | 33.7%, 0.023% |
| African | 95.3%, 0.093% | 94.9%, 0.081% | 49.3%, 0.141% | 51.2%, 0.130% |
| African array | 75.9%, 0.222% | 75.0%, 0.166% | 14.2%, 0.055% | 13.2%, 0.032% |

## A hidden Markov model for runs

That rule missed most runs at a distant ancestry, so we asked what the votes can tell at best. In numpy we gave a model the true rate of reversals, and the true chances that a sound frequency or pair opposes the others'.
Its state is which of the last eight variants are reversed, so it covers every pair. The cells have the reversals caught in the African array when 0.15% of sound variants are lost, on two seeds.

| evidence | 2% singly | 0.3% singly | 2% in runs of ten |
|---|---|---|---|
| the votes, with pairs taken as independent | 41% | 46% | 77% |
| the votes, with a variant's pairs counted as the root of their number | 81% | 79% | 99% |
| the same, with the other sites' true frequencies and correlations | 91% | 90% | 100% |

So runs were within reach, and single variants had little left. We then let the model learn all its chances from the site's own votes.

- **Frequencies in a block are one observation.** Adding them up cost a sound African site 0.15 to 0.33%, in whole haplotypes that had drifted. Dividing each by one plus its squared correlations cut that to 0.01%. A rare allele that ancestry cannot explain is exempt, or an isolated rare block passes.
- **It cannot replace the rule for single variants,** which we had hoped to delete. In nine settings it caught at most 91% at the African site for the rule's 96%, and none without linkage.
- **Its finds must not count as plain.** They then let in the likely variants, and a site of weak linkage lost 0.4%. Letting the model veto those left 0.3%.
- **Its chances are too sure of a lone haplotype.** A fault test found that a sound synthetic site lost one block of five variants, at chances of 0.95 to 0.9997. So a site with finds in under three chunks now needs 0.99998, and that site lost nothing in 24 freezes.
  That has a price where reversals are few: with 0.3% in runs of ten, the African array's catch fell from 88 to 48%, against 8% under the earlier rule.
- **A second reader found that its bands of linkage were public,** so one person could move a chance from 0.84 to 0.93 at a known point. Each pair now gets a secret shift, as frequencies do. The table is from before that.
  They also found that a last block of under three chunks always counts as lone, which we left.

It replaces the merging of runs and its limit on doubtful ones. The table is from the crate's own code, run on the benchmark's cohorts without processes. Each cell has the reversals caught and the sound variants lost, before and now.
The weights were chosen on the first six rows. The last three are of a seed that nothing was tuned on. The four other sites lost nothing in any run.

| the first site | none reversed | 2% singly | 2% in runs of 3 | of 10 | of 50 |
|---|---|---|---|---|---|
| 1000 Genomes, a sparse array | 0; 0 | 98%, 0.01%; 99%, 0.01% | 93%, 0.01%; 99%, 0.01% | 90%, 0.01%; 100%, 0.01% | 70%, 0.01%; 100%, 0.01% |
| mice | 0; 0 | 100%, 0; 100%, 0 | 97%, 0; 100%, 0 | 97%, 0; 100%, 0 | 97%, 0; 100%, 0 |
| the tests' site of weak linkage | 0; 0 | 8%, 0.06%; 75%, 0.06% | 4%, 0.09%; 84%, 0.09% | 5%, 0.05%; 93%, 0.05% | 14%, 0.14%; 86%, 0.17% |
| East Asian array | 0; 0 | 96%, 0.04%; 97%, 0.04% | 83%, 0.08%; 97%, 0.05% | 42%, 0.10%; 99%, 0.03% | 18%, 0.02%; 98%, 0.03% |
| African | 0.001%; 0.005% | 96%, 0.06%; 97%, 0.07% | 89%, 0.15%; 97%, 0.09% | 56%, 0.11%; 99%, 0.07% | 40%, 0.06%; 100%, 0.06% |
| African array | 0; 0 | 76%, 0.18%; 76%, 0.18% | 44%, 0.18%; 78%, **0.21%** | 12%, 0.07%; 90%, 0.08% | 9%, 0.04%; 79%, 0.03% |
| East Asian array, new seed | 0; 0 | 98%, 0.03%; 99%, 0.02% | 88%, 0.05%; 99%, 0.04% | 37%, 0.10%; 99%, 0.02% | 18%, 0.04%; 98%, 0.02% |
| African, new seed | 0.002%; 0.002% | 97%, 0.06%; 98%, 0.06% | 93%, 0.15%; 97%, 0.06% | 53%, 0.14%; 100%, 0.06% | 39%, 0.06%; 100%, 0.05% |
| African array, new seed | 0; 0 | 82%, 0.19%; 82%, 0.19% | 36%, 0.14%; 77%, 0.11% | 17%, 0.16%; 91%, **0.33%** | 16%, 0.11%; 88%, **0.21%** |

**An African array that has reversed runs can lose more than the aim of 0.2%,** as the bold cells show. With 0.3% reversed singly it still catches only 57 to 61%.
The model takes 256 states for each variant, in one pass at a sound site and four elsewhere. Before we stopped early at sound sites, the trials took 39 s for the old rule's 10.

The first freeze of 9 million variants at 14 sound sites, under the earlier rule, set aside 25 variants at three of them.

## A variant that only one batch reverses

The vote sees a site's people together, and we had called a reversal in one of its batches a limit. It is none while the batches are separate files, since the import can compare them, and needs no secrecy to do so.

| option | verdict |
|---|---|
| A deficit of heterozygotes, which would also work after a merge | Mixed ancestries give the same deficit at selected variants. Not tried. |
| Stop the import on a sample of variants | It misses single variants, and one bad probe would stop a site. Not built. |
| Lose only the smaller batch's dosages | The larger may be the wrong one, and the vote would then have to catch it. Not built. |
| **Set the variant aside at the site, with a warning** | Chosen. |

Frequencies are compared as the arcsines of their roots. A sample gives each pair of batches its usual difference, which is the 90th percentile. We tuned the factors in numpy on seed 0.

| differences apart; after mirroring | caught at a like ancestry | caught in an African batch | sound variants lost there |
|---|---|---|---|
| over 2.5; under 2 | 83 to 95% | 25 to 51% | up to 0.03% |
| **over 3; under 2** | 80 to 95% | 11 to 32% | none |
| over 4; under 2 | 74 to 94% | none | none |

Those simulations have no selection. An existing test, whose drift has heavier tails, then lost a sound variant, and so would the Duffy antigen's. So batches whose usual difference is over 0.2 are not compared at all.

These are single runs of `bench/reversed_alleles.py batches`, with other variants reversed, and new seeds for the simulated cohorts. The misses at a like ancestry are variants near one half, for which the warning tells the site to look.

| cohort | people in the batch | caught | sound variants lost |
|---|---|---|---|
| sequenced; imputed | 100 | 88%; 90% | none of 9,000 |
| two real arrays | 85; 76 | 81%; 86% | none of 54,000 or more |
| mice | 388 | 91% | none of 9,100 |
| simulated Europeans: all variants; an array | 500 | 94%; 96% | none |
| an East Asian or an African array | 500 | none | none |

A second model read the change, and ran nothing. It found that separate files of cases and of controls can lose a true association at that site, if its odds ratio is over 1.5 and the two frequencies lie evenly about one half, as some in the MHC will.
The warning names the waiver, and we kept the rule, since the alternative is a wrong row. Comparing linkage between batches would tell those apart, and would catch the rest at a like ancestry. [Both were built later](slices-of-people.md).

## How a variant becomes missing

The store stays as it is, so no fingerprint, history or consent changes. The signed freeze lists each site's variants, and the gateway sends a chunk's share of them with every request.
A worker hides them as it reads the chunk, so they are absent for every kernel, count, conditioning variant and polygenic offset, also after a lost disk. Rewriting the store would have needed a second approval, and files that a site may have removed.

- **The census is counted once, before the votes.** A site that sets a variant aside is taken to have carried it. A second count would show whether it did.
- **A site's own principal components read the whole store.** Reversing a variant does not change them, and they take hours to compute.
- **What is missing stays fixed while a site's genotypes do.** Otherwise a row with the site, less one without it, is its own sums. A variant that it loses later is withheld, until the site changes its genotypes, which needs its consent.
  We considered always withholding, which needs no worker. At 14 sites it would cost every site each one's mistakes.

## What was not deleted

We expected the vote to replace the test `frequency`, and the rules for traces that PLINK leaves. But the first also works when most sites share the error, and the others find every such variant, linked or not. The check of frequencies after a scan still reports what the vote has missed.

## Sound variants in the fault tests

One cohort of the fault tests, of 8,000 people and 12,000 variants, lost 7 sound variants at one site of 674 people, which is 0.06%. Its rows then differed from the pooled fit of the files.
Asking for more plain reversals before any is taken would have lowered the catch at a distant ancestry, and was not tried. The checker now reads what each site declared before the first fault, refits without those records, and fails if a site lost 0.2%.

**A reading of the secret shift** found no way round it. Each pair's shift is drawn apart from its limit for voting, from a secret that outlives a key's rotation, so a repeated freeze shows nothing new. A linkage of zero stays below the first band.
The shift spans 0.06, and one person can move a small site's linkage by more, as the threat model says of the votes. The plain rule's limit of 0.1 is still public, but crossing it moves the log odds by at most 0.24, within a secret range of 0.4. We did not measure the table again.
