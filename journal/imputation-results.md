# What imputation reaches

From `bench/imputation/accuracy.py` and `attacks.py`, after every parameter was fixed. Simulations are msprime's
OutOfAfrica_2T12 over 6 Mb of the chromosome 20 map, with 1,240 typed markers. Their seeds and regions were not tuned
on. Their panels keep only variants with 5 copies (32 in the largest), so that all tools impute the same ones. The real
panel has one region, which *was* tuned on; only its splits are new. minimac4 4.1.2 and Beagle 5.4 both got the genetic
map, which on the tuning data added about .02 to minimac4 below 5%.

## Accuracy

r² at 0.1-0.5%, 0.5-1%, 1-5% and over 5%. Bold is a missed goal.

| data | minimac4 | Beagle | pooling off | k = 5 | slope at k = 5 |
|---|---|---|---|---|---|
| *goal at 5,000* | | | *Beagle less .02* | *.45 .67 .83 .95* | *0.93-1.05* |
| 5,000, 8.5 cM | .737 .815 .898 .980 | .771 .841 .916 .985 | .777 .845 .917 .985 | .585 .735 .863 .976 | 0.97-1.02 |
| 5,000, 4.4 cM | .760 .867 .940 .991 | .773 .878 .948 .992 | .784 .885 .949 .993 | .575 .775 .907 .988 | 0.97-1.02 |
| 5,000, 15.1 cM | .651 .776 .848 .961 | .699 .816 .878 .971 | .707 .820 .880 .971 | .478 .704 **.816** .957 | 0.97-1.01 |
| *goal at 65,000* | | | | *.85 .89 .94 .98* | |
| 65,000, 8.5 cM | .955 .963 .979 .995 | .956 .967 .981 .996 | | .889 .922 .955 .992 | 1.00-1.01 |
| 65,000, 15.1 cM | .943 .953 .971 .993 | .947 .958 .975 .995 | | .862 .898 **.938** .985 | 1.00-1.01 |
| *goal on real data* | | | | *minimac4 less .07 and .015* | |
| real 800, split a | .170 .396 .584 .894 | .228 .475 .664 .923 | .222 .473 .666 .922 | - .234 .556 .904 | 1.00-1.03 |
| real 800, split b | .114 .416 .646 .911 | .153 .490 .707 .934 | .158 .496 .708 .933 | - .178 .640 .922 | 0.96-1.04 |
| real 800, split c | .265 .453 .606 .908 | .349 .521 .678 .934 | .339 .523 .676 .933 | - .237 .565 .919 | **0.89**-1.03 |
| admixed, European panel | .306 .322 .427 .756 | .373 .375 .477 .791 | .371 .382 .479 .793 | .255 .284 .394 .754 | 0.64-0.92 |
| admixed, mixed panel | .685 .778 .838 .937 | .736 .822 .875 .954 | .737 .822 .874 .953 | .558 .722 .813 .934 | 0.99-1.01 |

A later run, with 32,000 haplotypes in the 8.5 cM region, gave .809 .861 .932 .987 at k = 5, with slopes of 0.99-1.01.

Both misses of r² are in the region with twice the usual recombination, where every tool does worse. The slope of 0.89
is at 0.5-1% of 800 haplotypes, which is four to seven carriers. Admixed targets are half African, ten generations on,
in the 15.1 cM region.

## Phasing within a site

All of the above has the targets' true phase. `phasing.py` removes it from the 2,000 people of the 8.5 cM region, and has Beagle phase them
without a panel. With 5,000 haplotypes and k = 5, r² was:

| phase | 0.1-0.5% | 0.5-1% | 1-5% | over 5% |
|---|---|---|---|---|
| true | .585 | .735 | .863 | .976 |
| Beagle with the map | .557 | .705 | .845 | .973 |
| Beagle without it | .552 | .699 | .841 | .973 |

Two figures are from a prototype, and were not measured again. A site of 10,000 lost .01 at 0.5-1%. Ensembles of models, other splits and
a second pass each gained at most .02 above 0.5% frequency, which is why the model stays as it is.

## Time and memory

5,000 haplotypes and 2,000 people, in CPU seconds from compressed VCF to compressed VCF, alternately, on a **busy** machine.
Ours includes building and auditing the model; minimac4's leaves out its 3.4 seconds to convert the panel.

| minimac4 | cofit | share (goal: a third) |
|---|---|---|
| 91.4 | 16.3 | 0.18 |
| 89.2 | 15.1 | 0.17 |
| 90.2 | 15.8 | 0.18 |

Three quarters of `cofit impute` is the kernel. On four threads, with a panel of 2,000 haplotypes from `cofit synth --arrays`,
it peaked at 349 MB for 500 people on two chromosomes of 25 Mb, at 419 MB with 250 Mb each, and at 371 MB with 8,000 people.
Building peaked at 35 MB in all three.

## Reconstruction

A try starts from one rare allele, and believes the answers outwards. It succeeds with 99.9% of the alleles of one
haplotype over 6 Mb. There were 100 tries. The goal was at least 40% from plain Li-Stephens, and at most 1% from k = 5.

| region | minimac4 | k = 5 | longest exact stretch at k = 5: median, most |
|---|---|---|---|
| 8.5 cM | 97% | 0% | 1.9 Mb, 3.3 Mb |
| 4.4 cM | 100% | **2%** | 2.1 Mb, 6 Mb |

**The goal is missed where recombination is rare.** We expected what those two tries found to be shared by k people, and so
fair to see. Each time it belonged to one person. No count holds fewer than k, but stretches shared with different people can chain into
a path that one person has. The attacker is not told which of its tries are real. An attacker who reads the model instead of
querying it may do better; we did not build one.

Our first attack was too weak to say anything. It grew both ends at once, so that each could follow another carrier of the
seed, and it was aimed at our own model with pooling off, whose jumps soon forget whom they were following. It recovered 15.5%
there and none of 200 at k = 5, in the 4.4 cM region. Growing one end at a time and guessing only the nearest doubtful allele
raised that to 28% (9% in the other region) and 2%. Plain Li-Stephens is now minimac4, which hardly ever jumps.

### With the jumps off

A site controls the program, so it can hold the chance of a jump at its minimum, and skip the checks of its array. Each row is 100 tries.

| panel | model | recovered | of one person | longest exact stretch, median | membership AUC |
|---|---|---|---|---|---|
| 5,000, 8.5 cM | k = 5 | 0 | 0 | 1.90 Mb | 0.641 |
| | k = 5, no jumps | 0 | 0 | 1.98 Mb | 0.685 |
| | k = 3, no jumps | 1 | 0 | 2.28 Mb | 0.795 |
| 5,000, 4.4 cM | k = 5 | **2** | 2 | 2.09 Mb | 0.625 |
| | k = 5, no jumps | **2** | 2 | 2.18 Mb | 0.667 |
| | k = 3, no jumps | 3 | 3 | 2.98 Mb | 0.769 |
| 32,000, 8.5 cM | k = 5 | 0 | 0 | 2.59 Mb | 0.639 |
| | k = 5, no jumps | 0 | 0 | 2.64 Mb | 0.660 |
| | k = 3, no jumps | 0 | 0 | 2.75 Mb | 0.737 |

Turning the jumps off recovered no more haplotypes here, but gave longer stretches and told members from others better. A prototype, on
other data with 32,000 haplotypes, recovered one in 96 tries at k = 5 and three at k = 3, so the zeros above do not mean never.

## Membership

The attacker holds a person's genome, imputes it from its array markers, and scores how well its rare alleles come back.
With 500 members and 500 others, in the same two regions:

| | AUC | members found at 1% false alarms |
|---|---|---|
| minimac4 | 1.000, 0.999 | 100%, 99.8% |
| k = 5 | 0.641, 0.625 | 3.8%, 0.4% |

A genome has 500 such regions, whose evidence adds up. Pooling does not hide membership.
