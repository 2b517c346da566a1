# How the panel's haplotypes are clustered

## The problem

With k = 5, r² in the rarest bin was .525 where Beagle reached .750 and our own model without pooling .743. That gap
is what users pay for privacy. All figures here are r² at 0.1-0.5%, 0.5-1%, 1-5% and over 5%, on tuning data: 5,000
simulated haplotypes, 500 targets, chromosome 20 at 10-16 Mb, seed 1. Differences of .003 mean little.

## Where the loss is

Blocks of 0.05 cM or 50 kb, pooling one thing less at a time:

| pooled to 5 people | | | | |
|---|---|---|---|---|
| everything | .525 | .718 | .835 | .972 |
| all but allele counts | .528 | .722 | .837 | .973 |
| all but edges, which pool 2 | .622 | .774 | .863 | .976 |
| all but edges | .636 | .782 | .868 | .976 |
| nothing | .743 | .837 | .898 | .982 |

Half of it is in the edges. So we guessed that fewer, longer blocks would help, and that neighbouring trees should be
made to agree. Both guesses were wrong.

## Block length

| cM, and Mb | | | | |
|---|---|---|---|---|
| 0.2 | .448 | .651 | .776 | .958 |
| 0.1 | .502 | .697 | .813 | .967 |
| 0.05 | .525 | .718 | .835 | .972 |
| 0.025 | .533 | .728 | .843 | .974 |
| 0.012 | .541 | .733 | .845 | .975 |
| 0.005 | .542 | .737 | .848 | .976 |

Shorter is better, and costs time and model size in proportion. On 800 real haplotypes, going from 0.05 to 0.01 raised
the 1-5% bin from .519 to .546. On 65,000, going to 0.02 raised it from .951 to .956. **Chosen:** 0.015 at 5,000
haplotypes, scaled by the fourth root of the panel's size.

## Other clusterings

At blocks of 0.02:

| | | | | |
|---|---|---|---|---|
| split top-down, flanks by distance | .536 | .729 | .843 | .975 |
| flanks ordered by distance × count^0.2 | .533 | .727 | .842 | .974 |
| flanks ordered by distance / count^0.2 | .505 | .715 | .840 | .974 |
| flank splits must leave 7, so that a state survives a loss | .512 | .730 | .842 | .975 |
| the previous tree's clades before any flank | .519 | .721 | .840 | .974 |
| the same after 0.2 of flank | .537 | .730 | .843 | .975 |
| subtrees of 40 rebuilt by Ward's rule on weighted differences, best of 8 settings | .529 | .729 | .842 | .974 |
| edges: always split the smaller node | .493 | .705 | .828 | .972 |
| **edges: first any split that keeps the haplotypes together** | **.539** | **.731** | **.844** | .975 |

Only the last was kept. `experiments/panel-clustering` runs simplified forms of the two serious rivals against the code
as built (.537 .728 .845 .975, 6 CPU seconds to build): inherited clades gave .533 .725 .843 .975 in 13, and Ward's rule
.530 .725 .840 .975 in 61. The machine was busy.

So the gap to Beagle narrowed by about .01, and no more. Our reading is that most of what the edges lose is real: two to
four haplotypes that recombine away together, which is just what pooling must hide. The lever that does work is k itself:
at blocks of 0.05, k = 3 gave .629 .772 .861 .976.

## Calibration

A jump rate of 2 per cM pushed the slope of truth on dosage to 1.06, and 0.2 brought it to 1.01-1.03 for .004 of r².
Without pooling the higher rate was the better, since pooled edges mix on their own. Hence a rate that falls with k.
Guessing 0.1 (k - 1) carriers among the states in no pool gave slopes nearest 1; 0 gave 0.96 and 0.5 gave 1.10.
