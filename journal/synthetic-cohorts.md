# Drawing 5.6 million million dosages that look real

**The problem.** The full-size run needs 9 million distinct variants for 620,000 people on the
workers' own disks. That is too much to make in one place and copy, so each one-core worker must draw
its own shard of about 5e10 dosages, and the checker must be able to draw any variant again on another
machine. At 10 ns a dosage that would be 15 core-hours before the first scan. The data must also not
flatter us: linked but never repeated, mostly common, and with fractions that do not compress away.

## Linkage without order

Considered, and not built:

- *A Markov chain along the chromosome*, or copying from a panel of haplotypes. The most realistic,
  but variant 8,000,000 needs all those before it, or else a table lookup for every person.
- *A pool of variants reused with people shuffled.* Fast, but every fit would be one of a few
  thousand in frequency and sparsity, and any cache would look better than it is.

Built: a haplotype is a random point on a circle, one circle for each block of 24 variants. A variant's
minor allele lies on an arc as long as its frequency in that person's mix of four ancestries.
Overlapping arcs give linkage; for each variant 2-50% of haplotypes are drawn afresh, so no two are
the same. Every random word is a keyed hash of a counter, so a site and a variant are all that is
needed. A test pins the digest of a small cohort, and another holds the vector code to the scalar.

What it lacks: linkage ends sharply at a block's edge, nobody is related to anybody, imputation
errors are independent between neighbours, and there is no X chromosome. The tests on real genotypes
are there for what this hides.

## Speed

One thread writing half of the largest site's store (212,000 people, 10,240 variants, 2.17e9 dosages),
with AVX-512. User CPU seconds, which include the store's own encoding. Each version was run three
times, alternating with the first. The machine was busy (load 20-25 on 32 cores).

| version | seconds | the first (four 32-bit hashes a person, in one loop), beside it |
|---|---|---|
| hashes in a loop of their own, tiles of 512 people | 5.5, 5.8, 7.7 | 4.5, 5.1, 6.0 |
| the same, with only 16-bit multiplications | 4.8, 5.4, 5.4 | 4.6, 4.8, 5.1 |
| the same, without a bounds check | **3.5, 3.7, 3.8** | 4.7, 4.8, 5.9 |

Splitting the loop made it slower. I blamed the widening multiplications, which the compiler had indeed
left in 32-bit lanes, and removing them gained little. Adding up the profile by address showed about
half of the time in *scalar* code: a bounds check made the compiler finish every tile one person at a
time, and with small tiles that tail was the larger cost. Now it is 1.6-1.7 ns a dosage, of which about
half is drawing, plus 0.4-0.8 ns of system time to write.

## Size

The preset must take at least 0.4 bytes a dosage as PGEN, and not much more, or the stores will not fit
their disks. The dial is the share of heterozygotes whose dosage is fractional, drawn for each variant.

| that share | bytes a dosage, as plink2 rewrites the files |
|---|---|
| 5-60% | 0.399 (largest site, 3,000 variants) |
| 7-65% | 0.443-0.447 (largest site of 62,000 people, 10,000 variants, three seeds) |
| **6-63%** | 0.417, 0.421, 0.445 (all sites, 4,000 variants, three seeds) |

In those last runs 67-71% of variants were above 5% frequency at the largest site. Our own PGEN is about 2.5%
larger than plink2's, since it never codes a variant against its neighbour or in one bit. Note what this
size means: only about one dosage in eight at a common variant is fractional. Files from some
imputation servers have far more, so kernels and stores must not count on it.

## Separated variants

At first 0.4% of variants were separated by clearing the dosages of all controls, or of all cases, and
the others kept their imputation errors. So hundreds of people with a dosage of 0.002 were all cases,
Firth's estimates were in the thousands, and the oracle took about 100 steps to reach them. Real errors
of imputation know nothing of the trait, so now the planted ones are whole calls, and 0.1% of
variants. This makes a benchmark cheaper than it was; even so, real cohorts of this size hardly ever
separate a variant with hundreds of carriers. Rare variants also separate by themselves. The accident
found faults in both the oracle and cofit ([oracle.md](oracle.md)), and lives on as a hand-made test case.
