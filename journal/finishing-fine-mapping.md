# Finishing fine-mapping

## The problem

The search gave no sets at a locus if any step lacked one row. That happens most at the strongest loci, where a near copy of the lead differs from it in too few people, and is withheld. It also refused every scan with `--polygenic`, and any scan from which one person had since withdrawn.

## A step that lacks a row

| option | why not, or why |
|---|---|
| No sets, as before | The strongest loci are the ones that a paper is about. |
| Fit the withheld variant after all | The rule that withholds it protects the few people in whom it differs from the lead. |
| **Go on without it, flag `NO_STEP_ROW`, and name it** | This is the treatment of a variant that the first scan withheld. It opens nothing new. |

If the scan that leaves one signal out is refused, the signal takes its set from the scan given the earlier signals only, and `CONDITIONED_ON` says so. The first version let that refusal substitute one signal's lead for another's; a test found it.

## Polygenic offsets

A step cannot fit offsets of its own: that is a genome-wide scan for each step, and other offsets would make its rows incomparable with the published ones. So a step names its source scan, and carries that scan's signed plan.
Each site checks that the step has the source's model and lies on one of its chromosomes, and takes the offset whose digest that plan pins. The step then passes the checks of any scan with an offset. The conditional estimates equal the pooled fit with those offsets within 1e-6.
A site that loses its disk fits the offsets again, and the search submits the step again, up to three times.

## A conditioning variant that some people lack

A missing dosage takes a mean. So if the vote on alleles sets a lead aside at a site, that site is not adjusted for it, and its part of the signal stays in every linked variant.

| option | why not, or why |
|---|---|
| Leave that site out of the step | Two scans that differ in one site give away that site's sums. |
| Condition on a proxy as well | No published number tells which variant is the best proxy at that site. |
| Only flag the locus | The false signal stays in the table, and takes the real one's place in later steps. |
| **Pass over what the leak explains, and flag** | It needs only published rows. |

With a share m of the people uncalled, a lead's chi-square λ, and a variant's correlation r and variance inflation F, the conditional Z score moves by m r √(λ F). A variant that is significant only with that shift is passed over, and named in `LACKING`.
The locus has `UNADJUSTED` whenever the shift at r = 1 reaches half a standard deviation, so the flag does not rest on the linkage being the same at the site that lacks the lead.

## Colocalisation

Each signal already has a Bayes factor for every variant, given the other signals, which is what `coloc.bf_bf` takes. The test's oracle adds up every configuration of causal variants from pooled fits.
A conditioning variant has no row, and leaving it out gave no answer for the commonest distinct pair: one trait's lead against the other's second signal. It is in the model already, so its Bayes factor is one.

## Measured

`bench/fine_mapping.py --pairs 2` plants strong and weak signals in ten sites of several ancestries, which lack the variants that they hardly carry.

| | signals | with a set | set holds a causal variant | beyond the planted number |
|---|---|---|---|---|
| Before | 109 | 104 | 96 | 2 |
| After | 111 | 111 | 104 | 1, flagged |

All 34 sets without `NO_STEP_ROW`, `UNADJUSTED`, `UNFINISHED` or `FEW_CALLS` held a causal variant, and 70 of the 77 with one did. `PP_H4` was above 0.8 for 16 of 16 shared pairs, and for 0 of 52 others.

## A second reader

Somebody else followed the manual's page, and got its numbers. They found that `--p12` could exceed `--p1` and `--p2`, which is now refused, and that `--signal-p 0.9` makes signals of noise without a notice, which it still does.

## What remains

Two thirds of these signals have one of those flags, since the sites lack so many variants. The flags cannot be made rarer without the sites' linkage, which nothing opens.
