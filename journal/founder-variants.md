# Founder variants

This page describes the rule of 0.3.0. [Weighing information](weighing-information.md) has replaced it, and the script now measures that rule.

## The problem

The carrier filter asks for 20 carriers, with at most 7 counted at each site. A variant with a frequency of 30% at one site of 1,000 people,
and seven carriers at each of two others, passes it. Its row then has a correlation of 0.993 with the first site's own result. Any
founder population has such variants, so this was the likeliest way for a row to be one site's own.

## The rule

After the sum of dosages, and before any sum with the trait, each site says whether it has over 90% of the minor alleles at over twice its
odds among the scan's people. Only the number of such sites is opened. The rule for calls already had this form, and both are now in
`batch/dominance.rs`. It costs one round, and half a byte a row at 14 sites. Conditioning variants pass the same test.

| option | why not |
|---|---|
| Weigh sites by the dosages' variation, which is their real part in a row | Its total comes in the same round as the sum with the trait. Opening it earlier would show a nearly one-site total for rows that are then withheld. With the null fit's weights it also depends on the cases. |
| Weigh them by carriers, which ignores noise | The uncapped total is not in any row, so it would be a new disclosure. |
| Weigh them by cases | [Tried before and undone](bugs/row-dominated-where-sites-lack-variant.md): the verdicts showed single people's status. |
| Have an approver release the rows | The risk is the site's, and an approver cannot give up a site's protection. |

A site consents in its settings. The plan lists the consenting sites, so the provenance comes from a signed record. A site waives the rule
only if both the plan and its present settings say so. A later consent therefore cannot add rows that the provenance does not explain, and
taking one back works at the next restart. A consenting site answers "no" in the same round, so nobody is told which rows it dominates.

## Counting rows by rule

Each withheld row now records its rule. Counts alone would hide nothing, since a scan can have one variant. All the tests on analysed
carriers share one name. Otherwise two strata would show whether a few people include the only carrier at a third site.

## What it withholds

`bench/founder_variants.py DATA` applies the oracle's copy of the rule to all of a consortium's people.

| data | variants | withheld before | withheld after |
|---|---|---|---|
| `diverse`, 620,000 people | 1,500 | 4 (0.27%) | 4 |
| three sites, 6,000 people, mixed formats | 1,500 | 198 | 198 |
| six sites, likewise | 1,500 | 119 | 119 |

We expected `diverse` to lose some rows. But none of its variants has 90% of its variation at one site. So these figures show that the rule
raises no false alarm there, and say nothing about what a real founder population loses.

## Imputation noise

The script also simulates a site of 30,000 among 620,000 people, with 50 carriers elsewhere. Every non-carrier has an exponentially distributed
dosage. A dash means that the row is withheld. A number is the correlation of the published row with the site's own result.

| frequency at the site | no noise | mean 1e-5 | 1e-4 | 3e-4 | 1e-3 | 3e-3 | 1e-2 |
|---|---|---|---|---|---|---|---|
| 1% | - | - | 0.958 | 0.958 | 0.958 | 0.954 | 0.915 |
| 3% | - | - | - | 0.986 | 0.985 | 0.984 | 0.969 |
| 10% | - | - | - | - | - | 0.995 | 0.990 |
| 30% | - | - | - | - | - | - | 0.996 |

The rule fails once the other sites' dosages add up to a ninth of the site's alleles. The noise hardly lowers the correlation, because its
variation is the square of its mean. So the rule protects hard calls and well-imputed dosages, and a small site least of all. The
[threat model](../docs/threat-model.md#what-remains) lists this. Closing it needs a comparison of carriers or of variation whose total stays sealed.

## An outside test

Somebody who had not written the rule tried it on five and ten sites. It held with REF as the minor allele, dosages, missing calls, both codings of X, strata, filters, `--sites`,
a rerun on fewer sites, `--extract`, `--firth all` and `--full-newton`. A consent released only that site's variants, appeared in the provenance, and could be taken back.
The counts by rule always added up. The rule withheld none of 40 ordinary variants with frequencies from 0.4% to 50%, and none of 13,000 synthetic ones.

Two ways around it remain: [conditioning](bugs/conditioned-row-is-one-sites.md) and [subtraction](bugs/dominated-row-by-subtraction.md).
The messages for a refused conditioning variant and for a rerun named only the older rules, and now name this one too.
