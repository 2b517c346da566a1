# An oracle good to 1e-6

**The problem.** Every estimate must be within 1e-6 of the pooled fit, so the checker's own error must
be far below that, and it must share no code with cofit. It also has to reach 620,000 people.

**Reading.** The outside libraries round. `bgen` gives single-precision probabilities, and htslib parses
a VCF's decimals to single precision. The oracle recovers BGEN's integers and VCF's decimals from them,
and leaves BCF's floats as they are, since those are what the file holds. `bcftools query` prints only six
digits, so it uses htslib through `cyvcf2` instead (whose lazy mode crashes on reading `FORMAT`).

**Fitting.** There are two engines behind one comparison.

| 5,000 people, 400 variants, 8 processes | statsmodels and brglm2 | numpy | largest difference |
|---|---|---|---|
| linear | 0.3 s | 0.2 s | 9e-14 |
| 10% cases, site intercepts (27 Firth) | 5.8 s | 0.5 s | 9e-11 |
| 0.2% cases, site intercepts (132 Firth) | 14.3 s | 0.6 s | 3e-10 |

(One run each, on a busy machine.) The end-to-end tests use the outside programs, and large runs use numpy,
which a test holds to them within 1e-8. Both use explicit dummies for site intercepts, so they check
cofit's elimination of them rather than repeat it. Both start Firth's fit from the null fit in short
steps, since the definition asks for the peak reached by climbing.

**Z and LOG10P** are held to the row's own BETA and SE, not to the oracle's. With an SE of 0.002, an
allowed error of 1e-7 in BETA is already 5e-5 in Z.

**Timing plink2.** The first measurement was 13,900 ns a dosage. Debian's BLAS ignores `--threads 1`, and
its other threads spun on all 32 cores; `OPENBLAS_NUM_THREADS=1` brought the same run to 940. That was
with 13 site dummies, and without them it was 230 (40 variants of 620,000 people, busy machine). As
dummies cost plink2 so much, `bench/scan.py` always gives the ratio to its plain fit, and the other beside it.
plink2 gets mean-filled dosages, as cofit fits them, and the script prints how far apart the two
programs' estimates are, to show that they fitted one model.

**Where the oracle was wrong.** The numpy engine first replaced the genotype by its residual on the
covariates. At 620,000 people and a Firth estimate near 5,000, everyone's log odds were then differences
of large numbers: it was off by 2e-6, or never converged, where cofit was right. It now keeps most people at
exactly zero. On such a variant its answer is within 1e-12 of a Newton step taken in extended precision.
That check also showed cofit 1.7e-6 off on the same variant (BETA -2,715, SE 952).
