# Heterogeneity at the leads

A meta-analysis reports Cochran's Q, and cofit opens nothing by site. Q is a sum over sites, so it can be masked.

## The statistic

Exact terms fail twice. With three sites, each solves for the others' scores, up to two choices. With 14, one reversed site supplied 78% of Q.
Capped at 9 and rounded, it supplied 38%. In a million draws at a pooled Z of 15, the capped test rejected 4.0% of equal effects at 0.05.
Its power was 94% against 95% where effects vary by half their mean, and 59% against 100% for one reversed site.

- **Rounding has no dither.** A repeated scan opens the same integers, so repeats cannot be averaged.
- **`LOGF` and Firth leads need no rule of their own.** Ten carriers must be expected among cases *and controls, by the refit*. The first
  plan took the site's share of cases. At a `BETA` of 6 that passes, and one carrier who is a control then decides a site's term.
- **A linear term uses the site's own residual variance.** The pooled one would report a wider spread as another effect.
- Abstaining sites are in `BETA`, and least squares does not weigh sites by their variances. Q then has up to one degree of freedom more
  than is stated. That was not measured. Without site intercepts, Q also grows with confounding between sites.

## Who finds the leads

The plan was to add two rounds to the quality job. That job gives up after ten seconds without a site, its record is not kept, and
its rows are in the gateways' memory. Gateways also lack positions, so their windows are not the loci of `scan loci`.

So the coordinator finds the leads in the signed batches, and offers each with its batch and a Merkle proof of its position. A site checks
that all are significant and over 500 kb apart, and keeps a digest of the list. A dishonest coordinator can still leave a locus out, or take
other significant variants that are as far apart, once for each scan. Ruling that out would send every row to every site again.

Rows are final before the tests exist. So an export has the three columns only once the scan is complete, and no cell goes from `NA` to a number.

## Differences between scans

- `--sites` and reduced reruns are refused. A group may have one contributor, and two Qs would differ by about its term.
- `--condition`, regions and other codings would let an analyst choose leads, or get several terms for one variant.
- **What remains:** a filter or a trait can empty three or more sites, of which only one contributes. `BETA` moves the other terms, but little if
  that site is small. The difference is then near one integer from 0 to 9, without a sign. The two rows already give those sites' exact summed score.
- Many scans with slightly different models move the terms across their rounding steps one at a time. That shows terms of unnamed sites.

## Cost

`bench/heterogeneity.py --variants 800 --loci 100` has 620,000 people at 14 sites, and 12 columns. On a busy machine, three alternating pairs of scans
gave these extra CPU seconds over all nodes. The target is 60, which a binary trait meets up to about 400 loci.

| trait | loci | seconds |
|---|---|---|
| quantitative | 428 | 17 to 21 |
| binary | 248 | 32 to 40 |

A binary lead took 205 ms from the pooled null fit, and takes 145 ms from the site's own (in runs with other loci).
Finding the leads among 200,000 rows took the coordinator at most 0.2 s. Nine million rows were not run.
