# Closing four leaks of one person's data

Three reviews had left leaks that pass `standard` with the ordinary command line. Only its author has attacked each rule below.

## Combinations of conditioning variants

Conditioning on A, on B and on C gave one person's genotypes, where C's carriers were A's, B's and that person. Each site now regresses a new conditioning
variant on all the earlier ones nearby, and the people whom that leaves unexplained must pass the carrier count (`regression/src/unexplained.rs`).

| option | outcome |
|---|---|
| One pooled regression | Not built. Its cross products of A, B and C would give the sites that person's genotypes at every conditioning variant. |
| Let an exact combination pass | Not built. Each site can have another one, and the pooled difference is then one site's. Only exact copies pass. |
| Drop the comparison in pairs | Not done. Only it finds the copies, and the substitute with which a search goes on. |
| Count residuals of 0.5 or more | Built first. It stopped 8 of 30 searches at 6,000 people, and 2 of 30 at 30,000. Fractional coefficients spread the residuals: one variant had 7 such people and a sum of squares of 110. |
| **Count each person as twice their squared residual, up to one** | Chosen. It stopped none of those 60 searches. |

`bench/conditioning_refusals.py` gave those figures. Thirty traits each have three causal variants in the same 300 kb of coalescent genotypes, at six sites, so the last meets about 70 earlier leads.
The weights were chosen after seeing the first run, and nothing was tried on real or imputed genotypes.
With that history at 30,000 people, a look-up given three leads took 0.70 and 0.74 CPU seconds, against 0.64 and 0.76 without the rule. Each is a median of six, on a busy machine.

The count bounds a sum of squares, and not a number of people. Twenty can stand for 15 who differ by one allele, and for fewer who differ by two or through large coefficients.
The regression has no covariates, no halved males and no variants outside the window. In a stratum it includes earlier variants that were never used there, which can only refuse more.
A gateway now holds one window's dosages at once, which count against `peer_memory_mb`.

## Codings on X

The homozygous females were inferred from the heterozygotes, so an artefact of calling could leave one behind hundreds of males.

- Sexes in the store would need a new import, and `cofit impute` does not keep them.
- `--males` is the analyst's own word.
- **Chosen: heterozygosity at 64 variants of X** (`jobs/diploid.rs`). Each genotype's carriers are counted among those whom that shows to be diploid.

The old limit stays, for a site with almost no females. A list with only a few variants of X shows few people to be diploid, and loses more coded rows.
Males are taken for females if most of the list's X is pseudoautosomal. The thresholds come from reasoning, and have not met real data.

## Site PCs

Each person's leverage in the components so far now has the limit that their share of one component had. The review expected that to close the leak, and it did not:
the scan of six pairs of twins still ran. A pair has one genome, so it now counts together, and is recognised by its nearly equal components.

| share of sites that chance holds, with normal components | 60 people, 10 PCs | 100, 10 | 100, 20 | 150, 20 |
|---|---|---|---|---|
| each component alone, as before | 2.3% | 0 | 0 | 0 |
| a leverage of a quarter | 100% | 23% | 100% | 55% |
| **a quarter, and 2.5 / n for each further component** | 2.4% | 0 | 0 | 0 |

Site covariates from files are still taken alone. An analyst can scan each of those by itself and add the differences, so a rule within one scan would not be sound.

## Versions of a trait

Two traits that are equal at some site were already weighed. Where they have equally many people, the sites now also count who differs, from today's files, and ten are needed.
The history gains no field. With ten sites or more, two traits of the same people that differ in under ten are always equal at some site. Ranks differ in pairs, so five sites suffice for those.

It misses covariates, combinations of three traits, and a version that has been overwritten in the files. Traits of different numbers of people are exempt, since
[comparing those holds 45% of ordinary scans](bugs/few-people-in-other-differences.md).

## Not closed

Both are described in [the review](review-of-signals.md#leaks). The figures are numpy's, on the coalescent genotypes above.

- **Two conditioned rows whose variants differ in one person.** Of the variants, 38% differ from another in 1 to 19 of 6,000 people, and 17% of 30,000. Withholding the later of each pair would cost
  22% and 9% of the rows, and a withheld associated row ends a search. Three tested variants would still combine. A plain scan shows that person's trait in the same way.
- **A stratum and everyone.** If two traits' people differ by 30 to 300, then 18% to 30% of variants have three to nine carriers among those. Asking for ten would stop the second trait's search at as many of their shared leads. It [now does](bugs/conditioning-in-two-strata.md).

## Ordinary work on dosages

Somebody who had not written the rules checked only that they admit ordinary work. All dosages were simulated.

| rule | data | outcome |
|---|---|---|
| Combinations | `diverse`, 40,000 people: eight traits, with 168 loci | It stopped no search. |
| | The 30 coalescent traits at 6,000 people, each mixed with a stranger by 7% on average | It stopped none. The older rule for pairs left one search unfinished. |
| Codings on X | 400 variants in 6,000 people, half of them men | Either coding had 101 estimates, against 104 before the rule. |
| Site PCs | `diverse`, 40,000 people, with 10 and 20 components | No scan was held. |
| | The same with 12,000 people | All three were held, as they were before the rule. The first component to fail is now the second, and was the third. |
| Versions | `diverse`: corrections of 1% at every site, and of twelve people at each of five sites | All ran. One person at each of four sites was held, as intended. |

A hold of site PCs repeats its reason for every component after the first that fails, which was 19 times.
