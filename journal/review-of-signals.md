# A review of signals and credible sets

A reader who wrote none of [the stepwise search](signals.md) tried to make it leak, answer wrongly, hang, or refuse sound scans. All of it was done with the
ordinary command line under `standard`, on local consortia of five to ten sites with up to 10,000 synthetic people.

The search submits only scans that an analyst could already submit, and the new rules only refuse. They catch accidents, and do not stop an analyst who looks for one person's genotypes.

## Fixed

| what happened | cause | fix |
|---|---|---|
| A proxy got a `PIP` of 1, with no notice. | The first lead was carried at sites a, b and c, and the second causal variant at b to e. The conditional scan rightly withheld that row, and the search took it for a collinear one. It also happened where sites lacked the variants. | The locus is left unfinished if a step withholds a variant whose unconditioned `P` is below 1e-6. |
| A locus with one causal variant got two signals, with the same set. | The lead was replaced by an earlier copy that two sites lacked. They differed in hundreds of people, but each site counts for only seven. | The locus is left unfinished if a lead is still associated given its substitute. |
| The second of two nested rare signals vanished. | Its substitute was the first lead. | No lead stands in for another. Both are listed, without sets. |
| A variant with 25 carriers could never be conditioned on. | Somebody had tried a neighbour with 13. That was refused, but only after it had entered the history. | An earlier variant counts only if it passes the carrier count among the same people. Admission opens that capped count too. |
| Two variants that differed in three women were both conditioned on in women. | A study named A in a held scan, then B, then A in women. A came first in that job, and B in the history. | The comparison among the analysed also follows the history's order after the checks. |

Reading found two more, which were fixed without being reproduced. An earlier variant in an unreadable chunk would have held the history's lock for ever.
An approved scan would have counted people at sites that it does not run on.

One guess was wrong. Since exact copies pass, a dry run seemed able to tell whether two singletons are in one person. Such variants are refused before they are compared.

## Leaks

A conditioned and a plain row together give the variant's sum of products with the conditioning one, to well under one allele at 1,500 people. Whoever reads the rows can therefore do what the sites can.
Each of these also works on 1ea75600, which has no search, and has a test in `tests/known_issues/test_conditioning.py`.

| scans | what they showed |
|---|---|
| Conditioning on A, on B and on C, where C's carriers are A's, B's and one more | That person's genotypes at all 27 other variants. Rare variants on one haplotype nest like this. |
| Conditioning on A in everyone and in women, where three men carry it | The sum of those men's genotypes at all 29. The pair check holds the scan if they are at fewer than three sites. |
| Conditioning on any lead, and testing two variants that differ in one person | That person's genotype at the lead, for six of six leads. The search publishes such rows wherever a locus has such a pair. |

Nothing says who the people are, but genotypes at many variants identify a person. The first two need the distance check of `strict`, which stores every column.
The first [has since been closed](closing-leaks.md) without it. The third would need every pair of tested variants to be compared.

## Smaller faults

- A variant that its plan refuses for its carrying sites counted as an earlier one, so it and its near copy could both be refused. That is [fixed](bugs/refused-variant-blocks-copies.md).
- A withheld variant that is associated only given the lead does not stop the search. A proxy then takes its place, with a notice. Stopping at every withheld row was rejected, since one rare variant would then cost a whole locus.
- A logistic `CHISQ` was up to 0.0017 from the pooled one at 193, and exact copies of a variant got 168.726 to 168.728. Their tie is then broken by chance. `PIP` was off by up to 1.1e-4, and that error grows with `CHISQ`.
- A variant that differs from an earlier one at only one or two sites used to be held, and could be approved. It is now refused. So is a repeat on the later of two near copies that an earlier release admitted. Both follow from the rule.

## What held

- A search of 20 loci, three with substitutes, ran while three gateways and the coordinator were killed in turn, and one gateway lost its history. It gave the same 60 signals, sets and `PIP` as a run without faults, from as many scans. This was run once.
- Histories with conditional scans by 8e607596 and 1ea75600 opened, their exports were unchanged, and the first of two near copies stayed usable, also after a rebuild.
- The planted signals were found on X, in a stratum, and with `--site-pcs`, `--rint-residuals` and `--condition`.

## Does each rule have a test?

Fifteen parts of the rules were switched off one at a time, after `test_conditioning_limits.py` had been added for those that seemed to have no test. Fourteen made a test fail:

- the comparisons among everyone and among the analysed, the exemption of dry runs from the second, and the order within a job;
- the other order of alleles, the cap for each site, the mean fill, the threshold of 0.5, and the exemptions of exact copies and of rare earlier variants;
- the carrying sites among each group, among the suppliers of a column, and among the analysing and the absent sites that set a scan apart.

None fails without the refusal of a variant that is rare in an absent group, since the count among absent sites refuses the same scan. No test has a list longer than the window of 20,000 places.
