# How imputation is split between the custodian and the sites

## The problem

Li-Stephens imputation needs the panel's haplotypes and the targets' in one place, and neither party may
see the other's. Borealis has 1.24 million target haplotypes and 9 million variants.

## Why a pooled model, and not cryptography

These options were not built again here. The numbers are prototype figures.

| option | why not |
|---|---|
| forward-backward on secret shares | 51 GB of traffic for each target haplotype, so 63 PB in all |
| the chain at the site, and only the untyped alleles encrypted | the honest outputs solved for 99.9% of a block of the panel |
| private look-up of short windows | r² of 0.29 against 0.75; longer windows are nearly all unique |
| publishing simulated descendants | 40% of whole haplotypes were still readable after 8 generations |

What rules out every exact method, however it is computed, is that its *answers* give the panel away. That we
did measure: adaptive queries to minimac4 recovered a whole 6 Mb haplotype in 97-100% of tries
([results](imputation-results.md)). So the model itself has to forget individuals, and once it has, it can simply
be handed over. The sites then send nothing at all, and the cost is accuracy at rare variants.

## Choices within it

**People, not haplotypes.** Five haplotypes can be three people. Demanding nine haplotypes would be provable from
haplotype counts alone, but states of seven already lowered r² in the rarest bin from .536 to .513. So each count
carries its number of people, which the audit reads. That tells how many of them have both haplotypes there.

**What is left at the root.** Haplotypes that reach the pair of roots can number under k, and leaving their edge out
would show it by subtraction. The broadest other edge is merged into it. A leftover minority allele is not published;
the site guesses its rate from the pool's size alone.

**The charter pins the model's digest.** If sites only checked the signature, a custodian could give each a different
model, and a site with an emptied disk could be given a newer one than its freeze. Pinned, the freeze's record is the
same at every site without another round. The price is a new charter for a new model.

**A second release is recognised by genotypes.** Names fail both ways: people get renamed, and every simulator calls
its samples the same. An identical model is no second release, which is what lets a custodian rebuild a lost disk.

**Windows, not one pass.** The kernel goes person by person and the store variant by variant. One exact pass would park
a whole chromosome for everybody in between (280 GB at the largest site), and could not be shared out or resumed.
Windows of 32,768 variants with flanks of 2.5 cM are independent. With windows of only 4,000 variants and flanks of 1,
r² did not move in the third decimal, and a test holds windowed dosages within 0.002 of the single pass.

**No fused multiply-add, and no sums across lanes.** A store is pinned by its digests, so it must come back bit for bit
on other hardware. A test compares the widest instruction set at hand with the baseline one.

**Dosages by parts.** A variant's chance of ALT is constant over runs of states, so its dosage is a few terms of the
posterior's running sum. Variants then cost little, which paid for [shorter blocks](panel-clustering.md).

**A wrong guess: likelihoods in `f32`.** Rescaling every six markers, with a floor, looked safe. On a block with dozens of
mismatches it gave 0.967 where the textbook version gave 0.004, because a state held at the floor forgot how far behind it
was. A block's likelihoods are now multiplied in `f64`.

**Links of its own.** A worker joins its gateway for scans by showing a store, which does not exist yet. Imputation
uses a second port instead of new states in the scan's protocol. Workers send encoded chunks, and only the gateway writes.
When nothing is left to hand out, an idle worker repeats a run that is still out, so a stuck one delays nobody.
