# How do the sites find a variant at which one of them counts the other allele?

## The problem

[A forced REF](bugs/plink-forces-ref-without-trace.md), [stale dosages](bugs/calls-from-stale-dosages.md) or a liftover of positions alone can reverse a few variants, and leave the bytes of a sound file.
Their rows were wrong, with the status `OK`: a `BETA` of 0.109 for 0.277. The vote on the strand saw only whole stretches. The aim was to catch 95% of reversals at a like ancestry and 75% at a distant one, and to lose under 0.2% of sound variants.

## What is asked

The sites vote on each variant's commoner allele, on whether the other is rare, and on the sign of its correlation with the next eight. [The threat model](../docs/threat-model.md#the-votes-on-alleles) lists what that opens.

- **Only the margin is opened,** and not the votes on each side. That takes five bits for 14 sites in place of eight, and two reversed sites still lose to three sound ones.
- **Eight neighbours.** In numpy, sixteen caught about two points more at an African site and no more elsewhere, at twice the bytes.
- **No pair spans two chunks,** so one worker answers alone, and only a byte for each pair leaves it.
- **Variants that every site calls rare are skipped.** They cannot be reversed, and skipping them makes the common ones neighbours. Skipping all that most sites call rare lost four points at an African site.
- **Every site's limits depend on all sites' genotypes.** They had depended on its own. Two freezes then differed only by the votes of the site that had changed.

## How a site decides

These trials were in numpy, on the benchmark's cohorts of seed 0, with 2% of the first site's variants reversed. Each cell has the reversals caught, and the sound variants lost.

| rule | real sparse array | African | African array |
|---|---|---|---|
| more pairs lost than won, or below 0.1 where the others call the other allele rare | 91%, 0.00% | not tried | not tried |
| the same, with a limit on the frequency that the site learns from its sound variants | 98%, 0.01% | 88%, 0.14% | 75%, 1.0% |
| the same, with limits on the correlation from 0.35 to 0.5 | 96%, 0.02% | 89%, 0.08% | 63%, 0.32% |
| frequency and linkage added as log odds | 98%, 0.02% | 98%, 0.09% | 87%, 0.32% |
| the same, where a pair that agrees counts three times | 97%, 0.02% | 96%, 0.05% | 80%, 0.16% |

We built the last, and 28 tests of sound consortia then failed. It took a variant or two from many sound sites, since its threshold expects a few percent of reversals. The pooled fit should stay exact wherever nothing is wrong.

- A threshold that rose as reversals got fewer cut the African array's catch from 76% to 56%, with 0.3% reversed.
- Taking the likely variants once any had log odds of 5 still cost sound synthetic sites up to 14 of 3,000. Those had many weak contradictions, or a frequency near 0.4 in a band with no sound counterexample.
- So a *plain* reversal needs strong contradictions, or a rare allele that is opposed without ancestry to explain it. The likely ones are taken only if there are at most twelve for each plain one.

## How a variant becomes missing

The store stays as it is, so no fingerprint, history or consent changes. The signed freeze lists each site's variants, and the gateway sends a chunk's share of them with every request.
A worker hides them as it reads the chunk, so they are absent for every kernel, count, conditioning variant and polygenic offset, also after a lost disk. Rewriting the store would have needed a second approval, and files that a site may have removed.

- **The census is counted once, before the votes.** A site that sets a variant aside is taken to have carried it. A second count would show whether it did.
- **A site's own principal components read the whole store.** Reversing a variant does not change them, and they take hours to compute.
- **What is missing stays fixed while a site's genotypes do.** Otherwise a row with the site, less one without it, is its own sums. A variant that it loses later is withheld, until the site changes its genotypes, which needs its consent.
  We considered always withholding, which needs no worker. At 14 sites it would cost every site each one's mistakes.

## What was not deleted

We expected the vote to replace the test `frequency`, and the rules for traces that PLINK leaves. But the first also works when most sites share the error, and the others find every such variant, linked or not. The check of frequencies after a scan still reports what the vote has missed.
