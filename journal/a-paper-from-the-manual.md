# A whole paper, from the manual alone

Somebody who had built none of it carried out a multi-ancestry paper's plan with the program at e7129cda, the manual and `--help`, under the default policy. An earlier trial of that plan with release 0.4.0 is the baseline.

## The consortium

Ten sites of 700 to 8,000 people had 24,000 people and 6,600 variants from msprime, on a new seed. They had eight populations, some admixed, and one site had only women. Most sites lacked some traits, and each lacked the variants that it hardly carried.
Six sites also had exomes of 44 genes. Two further cohorts gave only REGENIE's and SAIGE's files, which a script wrote. The nodes were set up by hand, as `operating.md` says, on one machine whose load average was 50 to 80.

## The steps

| step | result | holds and human steps |
|---|---|---|
| set-up | It worked as printed. | |
| dry run of 78 scans | It took 31 s. It refused the six South Asian scans, which two sites have, and insulin's shared `sex`. | 22 would be held |
| the study, without those six | All 72 completed. The worst error of 130 rows in 13 scans was 6.7e-8 against a pooled fit. | 23 held; one approval and ten consents, in one round |
| `compare` by sex, smoking, ancestry and age | It found the planted effect in men. | none |
| `meta` with two files | It aligned both. It refused overlapping scans and an overlapping export, and gave a notice for an overlapping deposit without its sidecar. | none |
| look-ups of a published table | The effects were turned to the table's alleles. | none |
| gene tests | The three planted genes were the three significant ones. | none |
| `study report --stepwise --coloc` | It found 447 loci and 501 signals by 1,266 conditional scans, in 9 min 19 s. The four strongest planted LDL variants each led a signal. | 8 steps held, which cost seven scans all their signals |
| `--polygenic`, then `--stepwise` | It gave 17 signals. | one approval and one consent |
| the deposit | The GWAS Catalog's validator accepted a file, with its minimum of rows lowered. LDSC read one, and gave a heritability. | |
| a score: validation, deciles, randomisation and a PheWAS of 18 traits | All ran. | an edition; 10 of the 18 held, and one round with three consents |
| 15 withdrawals at three sites | Eight repeats were held, and all ran after the rebuild. A search of an earlier scan then went on in the remaining people. | three consents and one rebuild |
| a new site and a new batch, then `study rerun` | 69 of 72 were held, although the manual's rebuild had been done. | ten acceptances, four consents, a freeze and a rebuild; then one approval and two consents |
| Python and the web page | Every call worked, but none compared two scans of a larger study. | |

The files of `lookup`, `meta` and `score prepare` were written again in 210 ways, as spreadsheets and editors would. None was misread without a message.

| scan | withheld at MAF 1-5% | in the earlier trial | withheld at MAF ≥ 5% | in the earlier trial |
|---|---|---|---|---|
| LDL | 0.7% | 11% | 0 | 2% |
| LDL in men | 0.9% | 24% | 0 | 22% |
| CRP | 0.7% | 23% | 0 | 17% |
| waist-hip ratio | 8.2% | 72% | 0 | 3% |
| stroke | 0.5% | 72% | 0 | 2-3% |
| diabetes, adjusted for BMI | 3.3% | 39% | 0 | under 1% |
| LDL in East Asians | 74% | 85% | 6.1% | 8% |

The earlier trial had two privacy groups and no admixed people, so the columns are not a controlled comparison.

## What was wrong

| find | outcome |
|---|---|
| The report sought signals [among other variants](bugs/report-searches-other-variants.md) if a scan had only some. | Fixed. It came to light in reading the code, since the trial's scans all had every variant. |
| A new site [took earlier scans for release 0.4.0's](bugs/new-site-suspects-earlier-fill.md). | Fixed. |
| One held step [cost a trait all its signals](bugs/held-step-drops-all-signals.md). | Fixed. |
| Steps were held [by chance](bugs/dominance-noise-drawn-again.md). | Open. |
| The report searched one scan at a time, and printed 907 notices. | [Searches take turns](study-report.md#searches-take-turns), and the loci's caveats are a table. |
| After a rerun, no name of a study's scan could be used. | `STUDY/NAME` names one. |
| A study's status had 42 kB. It advised an approval where a rebuild was the remedy, and again once everything was approved. | It gives common parts once, and says whose turn it is. |
| Seven sound sites were told in every scan that they add nothing on some chromosomes. | They still get a notice, which now says what is true. |
| `compare` of two traits blamed their people, and `--signal-p 0.9` passed in silence. | Both say what is wrong. |

Two of the tester's guesses were wrong. The vote on alleles set aside 83 variants at three sites, which looked like a false alarm. But the tester had declared `absent = "ref"` for exomes beside imputed files that lacked those variants, so the vote was right.
And the 69 holds were first blamed on the rebuild. Seven small consortia, each with a new site or a new batch, released every repeat. It also took missing calls at one site, or a score whose weights the new site could not use.

## The second run

The steps that had failed were repeated with the program at 9476cad7, on the same data in a new consortium, at a load average of 110 to 880. The new site was given the score's weights, as the manual now says, and the PheWAS came before the report.

| step | first run | second run |
|---|---|---|
| variants that the vote set aside, beside exomes | 83 | 0 |
| the study's holds, and its status | 23, and 42 kB | 23, and 29 kB |
| ages 50 to 59 with `age^2`: rows withheld for a shared covariate | 1,683 | 2 |
| the PheWAS's holds | 10 of 18, ranked | 8 of 18, unranked |
| the report's signals, and its notices | 501, and 907 | 573, and 99 |
| its held steps | 8, and seven scans without signals | 37, and 46 unfinished signals in eight scans |
| holds after a new site and a new batch | 69 of 72 | 23 of 72, released by one approval and two consents |
| a `-9` at three sites | not tried | The failure still names only one site. |

Of the 37 steps, 27 were held by the test of one site's difference. Why they were more was not found out. The keys, the exomes' made-up calls, the earlier fits and the order of the steps all differed between the runs.
The report took eight minutes, which says little at that load.

## What was left

- **A dry run does not forecast withheld rows.** That needs each variant's carriers among the scan's own people, which is a read of all genotypes, and a total that a scan which never enters the history must not open. The freeze alone explains only 502 of the LDL scan's 1,652.
- **Every one of the 501 signals had the flag `WITHHELD`,** since every region has rare variants. A withheld row has no frequency, so nothing tells a rare variant from a common one that only two sites have.
- **A held step is no part of its study,** so each needs its own approval and consents.
