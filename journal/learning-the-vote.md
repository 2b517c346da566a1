# How does a site of any ancestry learn what the other sites' votes are worth?

## The problem

[The vote on alleles](reversed-alleles.md) missed 18 to 43% of single reversals in a simulated African array, nearly all where linkage was very weak, and [an isolated block](bugs/variants-reversed-together.md). The aim is to catch 75% there and 95% at a like ancestry, and to lose under 0.2% of sound variants.
We had believed that the votes allow about 80% at best. No real genotypes of a distant ancestry had been tried.

## What the votes can tell

Reversing a variant changes the sign of all its evidence. So a site's own variants train a logistic regression without an intercept, and the left tail of its scores gives the loss at any threshold.
These trials were in numpy, on 15,823 variants of the simulated African array. They take the neighbours to be sound, so they are ceilings.

| evidence | caught at a loss of 0.15% | at 0.05% |
|---|---|---|
| frequencies alone | 27% | 22% |
| the present votes, with every margin and every own correlation as a number | 88% | 76% |
| the same, with nearer pairs counting more | 92% | 84% |
| the second row, with a further vote on frequencies between 0.2 and 0.35 | 88% | 79% |
| the second row, with a further vote on strong linkage | 90% | 83% |
| the second row, with a further vote on weak linkage | 91% | 81% |
| the second row, with sixteen neighbours | 87% | not measured |
| the others' true frequencies and correlations, with the second row's measures | 92% | 88% |

So the old ceiling was that of the old measures, which dropped margins of one and put frequencies in bands. Further votes gain little, and **nothing new is opened.**
Forward selection among 21 measures gave two of frequency and two of linkage. Three more gained one point.

## The model

The learnt weights feed the hidden Markov model, which now replaces the rules for plain and for likely variants and both kinds of bands. Each step below was measured on the simulated cohorts that we tuned on.

| step | what went wrong without it |
|---|---|
| A frequency is discounted only by neighbours that agree in sign | With all neighbours, the African site caught 85% of single reversals for 99%. |
| Weak contradictions between two groups of linked variants are discounted | A sound African array lost 0.25%, in short runs. Discounting strong ones too cut the mice's runs of three to 89%. |
| The chance of being in a run is raised to a power | Runs of three and ten cost 0.19 and 0.24%, for 0.10 and 0.16% with a fourth power. We took the eighth. |
| Both kinds' log odds may grow when taken together | The array caught 75% at a loss of 0.07%, for 86% at 0.12%. A frequency is more telling once linkage has explained the drifted haplotypes. |
| Each kind is fitted alone first | At a like ancestry one kind decided every example, and the other's weights stayed near zero. |
| A first guess at the reversed share from the most telling frequencies | With a quarter reversed, the weights collapsed and 1% were caught. |
| The first weights allow for 5% of wrong labels | A block of 12 among 400 variants made frequencies look worthless. |
| Log odds beyond 6.5 are not discounted | With 8, the isolated block was caught in 16 of 20 trials, and now in 50 of 50. |
| A prior on linkage that is centred above zero | A loose one around zero gave sound sites likelihood ratios of e^43, and a tight one missed variants at one half in small cohorts. |
| A rate of their own for A/T and C/G SNPs | Not measured by itself. Compare the table's third and fourth columns. |

A site takes nothing unless the votes are e^5 times likelier with reversals than without. Of 240 freezes of 120 sound synthetic consortia, one then lost three variants. The old rule lost none in 480.

## Results

The crate's own code ran on five sites without processes, with the first site reversed. Each cell has the reversals caught and the sound variants lost, before and now.
The real distant cohorts are 1000 Genomes' chromosome 22, as the R package SeqArray ships it, and HapMap's chromosome 10, as resampled in snpStats. An array has the variants over 5% in the other sites, which are European.
We saw these cohorts' results during the later changes, and chose one thing by them: a site's expected loss went from 0.12 to 0.11%, after the real East Asian array lost 0.21% in one set of trials. The simulated ones have new seeds.

| the first site | variants | none reversed | 2% singly | 0.3% singly | 0.3%, all A/T and C/G | 2% in runs of ten |
|---|---|---|---|---|---|---|
| real African array | 3,569 | 0; 0 | 77%, 0.05%; 83%, 0.05% | 62%, 0.03%; 84%, 0.07% | 75%, 0.03%; 92%, 0.10% | 85%, 0.04%; 93%, 0.01% |
| the same with rarer variants | 7,684 | 0; 0 | 82%, 0.05%; 88%, 0.11% | 62%, 0.03%; 88%, 0.10% | 83%, 0.03%; 95%, 0.09% | 92%, 0.05%; 97%, 0.05% |
| real East Asian array | 3,569 | 0; 0 | 88%, 0.32%; 89%, 0.19% | 86%, 0.31%; 88%, 0.13% | 90%, 0.31%; 96%, 0.13% | 93%, 0.31%; 99%, 0.10% |
| HapMap's East Asians | 25,048 | 0.07%; 0.03% | 96%, 0.16%; 96%, 0.14% | 93%, 0.18%; 94%, 0.13% | 96%, 0.17%; 100%, 0.07% | 95%, 0.18%; 99%, 0.06% |
| real admixed American array | 3,569 | 0; 0 | 97%, 0; 99%, 0.02% | 96%, 0; 99%, 0 | 98%, 0; 100%, 0 | 99%, 0; 100%, 0 |
| Human Liver Cohort | 59,977 | 0; 0 | 99%, 0.01%; 100%, 0.01% | 100%, 0.01%; 100%, 0 | 99%, 0.01%; 100%, 0 | 100%, 0.01%; 100%, 0 |
| ten simulated African arrays | 3,160 each | 0; 0 | 79%, 0.14%; 79%, 0.09% | 65%, 0.09%; 80%, 0.09% | 69%, 0.09%; 91%, 0.07% | 89%, 0.06%; 96%, 0.05% |
| the same as one block | 31,600 | 0; 0 | 81%, 0.17%; 85%, 0.15% | 85%, 0.15%; 92%, 0.14% | 81%, 0.15%; 97%, 0.13% | 90%, 0.09%; 96%, 0.05% |
| simulated Africans, all variants | 53,135 | 0; 0 | 98%, 0.05%; 100%, 0.10% | 98%, 0.04%; 99%, 0.04% | 97%, 0.04%; 100%, 0.02% | 99%, 0.05%; 100%, 0.03% |

Runs of three are the weakest case, with 78% in the real African array for the earlier 75%, and 86% for 85% in the East Asian one. The old rule lost over 0.2% at that East Asian site, which no simulation had shown.

## The full-size consortium

The week's run set sound variants aside at three sites, and nobody counted them. Its first freeze had lost 25 of nine million. We froze `cofit synth --preset borealis --seed 1` with 14 sites, 42,000 people and 131,072 variants.
The old rule set none aside, and the new one 13 at one site, which is 0.01%. Nothing of the full size was run.

Three freezes took 14 to 17 CPU-seconds at the gateways before, and 19 now. The workers took 11 to 15, and now 19. The new program was a less optimised build, on a busy machine, and judged slices one by one.

## What is left

- **Variants without linked neighbours.** In 8,650 real SNPs that had been thinned to a median gap of 75 kb, the vote catches 15% at an African site, 23% at an East Asian and 45% at a South Asian one, with 2% reversed. The old rule caught 10, 8 and 35%, and lost up to 0.9% for our 0.05%.
  In as many other such SNPs, the others' true frequencies would give 26% at the African site, so little is left to gain.
- **A lone reversal.** With one in 3,300, the real arrays catch 46% at the African site, 61% at the East Asian and 93% at the American one, for the earlier 43, 50 and 82%. In the simulated East Asian array the catch fell from 82 to about 71%. Taking more would cost every sound site some variants.
- **A site with very many reversals.** With 10% reversed, an African array catches 87% and loses 0.4%, since a site may lose one sound variant for twenty reversed ones. With 25% it catches two thirds. A European array catches all up to 40%.
  Beyond one half, the model takes the sound variants for the reversed ones. So the freeze now fails once three tenths of a site's rare alleles are opposed. With as few as 256 such votes that stopped a sound site in a test, so it takes 4,096.
- **A tie.** When half of the sites share an error, some on both sides now set the variant aside, and get the notice. Before, nearly all stayed silent. The row can still be wrong.

## A second reader's find

In a list whose other variants were all near one half, a lone allele at 0.97 against 0.03 passed, which the old rule had caught. It was the only example, so its weight stayed at zero. The prior on frequencies is now centred above zero.
That variant then set the first guess at the reversed share, and twelve sound ones were taken with it, so the guess now counts fifty sound variants more, and a variant needs twice the average chance. The table of results is from after these changes, and the figures of what is left are from before.
The same test showed that the discount for runs could make a certain reversal doubtful, if its neighbour was. It now fades as the variant's whole chance nears one.

The whole suite then showed that a site loses a variant at which all its 102 people have two copies of an allele that its peers have at 0.24. A test had planted that to get a file with an unnamed allele, and now plants the commoner allele.

## A slice's linkage showed one person

A reviewer ran both of these on real processes. A slice's correlation was shrunk by each variant's own carriers, and not by those among the people with both calls. Where only two people had both, the freeze named the variant exactly when one of them was homozygous.
And a last slice of 19 people could decide a verdict. A slice's correlation is now zero unless twenty people have both calls, and those have half of the carriers that shrink it. With complete calls that only drops a last slice of under twenty. The accuracy above was not measured again.
