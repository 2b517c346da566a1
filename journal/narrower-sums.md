# Sums over fewer people than their scan

## The problem

Two scans differ by 301 people: 100 at each of three sites, and one at a fourth. At a variant that the three lack, they differ by that one,
and `N_CALLED` times `ALT_FREQ` gives the genotype. The same goes for a variant that failed in one genotyping batch, and for a scan repeated
without a group that has one case. `tests/disclosure` shows all three. But nearly all variants with gaps are harmless, and users expect estimates for them.

## Variants that some sites lack

| option | verdict |
|---|---|
| withhold them all | loses most rare variants of a real consortium |
| open each site's Gram matrix, and add them up for each pattern | a site with one person in a difference would show their record |
| one blurred sum for each pattern and earlier scan | 3 KB each, for up to 16,000 patterns times 1,500 scans |
| **each site says how much cover it gives and needs, to a power of two; sums only for what that leaves** | chosen |

The sums are bounded (16 MB for each 500 earlier scans), and beyond that the rarest patterns are withheld. I expected the bound never to matter. With 1,000 variants in about 440
patterns at 620,000 people, 0-0.4% were withheld in the first week, but **6.9% after 1,500 scans**. Two complete traits differ only at the sites that lack one, so
no site covers every direction, and each such pair asked about all 438 patterns. Now the sites at which two scans agree stand in for each other, and patterns that
hold enough of them share one question. After 250 scans that cut the worst admission from 23 s of CPU to 12. But another seed still withheld **5.9%** after 1,500 scans, and I did not find
out how much of that was the bound and how much was needed. A complete trait that three sites lack must lose every variant that one of the three lacks.

The limits are looser here (25 people, share 0.999, leverage 0.9). With the charter's own, a scan that differs from another by 150 people would lose every variant
that its largest site lacks. A pattern that an earlier scan withheld is not compared with that scan, or one scan would close it for all.

## Missing calls

Who has a call differs at every variant, so there are no patterns. Judging by the number of missing calls alone would withhold any variant with more of them than
the nearest scan has differing people. Judging at one site would often object where that site has just two or three people in the difference. So the number only selects:
the census keeps a bound on it, the plan lists the nearest scans, and the variants that could close such a distance get rule 1 over their called people, in one more round.
Data without missing calls pay nothing. Rule 2 is not applied at this level.

## A group that is away

A reduced scan exposes the missing group's part of an earlier scan, and that group cannot be asked. So each group answers when the earlier scan is admitted, once without the outcome and once
with it. With a single answer, one rare trait in the history would bar every later reduction, of any trait.

## The census

For 9 million variants at 14 sites (30% rare and each missing from a fifth of the sites, 5% with missing calls), each site sent 78 MB in 81 rounds, and the signed census was 7.6 MB.
Counts are packed several to a word, and each question is asked only about the variants that passed the one before.
