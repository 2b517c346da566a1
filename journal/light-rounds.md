# Light rounds

The baseline cost 230 ns a dosage and 3,000 bytes a variant, about what pooled plink2 costs. Nearly all
of it was three or four full information matrices per variant. `docs/profile-rounds.md`, since deleted,
says what replaced them; this says why. Timings are from `experiments/light-rounds`, which runs all 14
sites of a Borealis cohort on one thread. Unless one says otherwise, **the machine had a load of 25 to
110 on 32 cores**, so times are high and differences under a fifth mean little. Counts of rounds and
bytes are exact.

## One pass or two

Decoding and reading cost as much as the arithmetic, so we tried hard, on paper, to finish in one pass.
The obstacle is the third derivative along the direction, which holds Σ w' g u², u being what the
covariates explain of g. It needs either the pooled regression beforehand or 78 more columns. Bounding it
by Cauchy and Schwarz gives about 1e-6 at two standard errors when ancestry explains 1% of the
variance, and it explains more in a consortium. Regressing within each site first leaves a term of the
same kind, and costs the same arithmetic. Estimating it from a sample of people gives no bound, and opens
sums over a new set of people. None of these was built.

## Which second round

| option | operations per 16 people | verdict |
|---|---|---|
| series at the null fit, one vector | 40 | kept for common variants: no exponential |
| a point on the line, two vectors, with the bend by Hermite interpolation | 66 | on paper its bound fails below about 170 carriers, and it cannot be repeated elsewhere |
| any point, three vectors (the probe) | 95 | kept for the rest: one step function, repeated until the bound holds |
| full round in float64 | 360 | the fallback |

At 10% cases, 74% of variants take a series and there are 0.30 probes and 0.03 full rounds per variant.
At 0.2% cases a series seldom ends a fit, but it is the cheapest good start: 1.1 probes per variant.

Splitting the vectors along the intercept would tighten the bound for rare traits, where the weights'
derivative is nearly the weight. We estimated that it would spare under half of the common variants
their probe, and left it.

## Words

Numbers that only steer or correct take 30 bits, two to a word. That made the first round 8 words and a
series 11. Our first version used half words in every probe, and variants with an SE near 1 then erred by
1.5e-7; second and later probes now use whole words.

## What the tests found

- **A centre near 2 in float32.** A variant with 99.7% ALT was 7.2e-7 off, twice its bound. Rounding
  the mean shifts one site's column by 6e-8, and without site intercepts a site's residuals do not add
  up to zero. The nearest code is now subtracted exactly.
- **Equal terms round the same way.** Without covariates a score adds thousands of equal terms, and
  BETA was 3e-7 off however small it was. We had assumed that float32 errors average out. Each residual
  is now split in two in a proportion that differs by person, at one more multiplication: 1e-7 at worst.
- **A carrier's hat value as a non-carrier can exceed 1.** Clamping it when taking carriers out of the
  series, and not in the series, made the information indefinite.
- **Probabilities are not enough for Firth's fit.** An outlier with a predictor of -3,000 can come back
  into the fit, so full rounds keep the predictor itself.
- A float32 allowance just above the tolerance for SEs over 0.2 sent 4% of variants at 0.2% cases through
  five probes and on to full rounds. The answers were right; only the counts showed it.

## Rare variants' full rounds

The generator then planted separated variants with blurred dosages, whose Firth estimates are in the
thousands. They were 0.4% of variants and, at 10% cases, three quarters of the time.

| version | full rounds per variant | their ns a dosage | all bytes a variant |
|---|---|---|---|
| series for non-carriers until converged, then visiting everyone each round | 0.77 | 13.3 | 1,355 |
| the genotype zero for non-carriers, not centred; half words while far from the top | 0.44 | 1.5 | 551 |
| the rough climb stops sooner; everyone is visited once, and the difference kept | 0.33 | 0.7 | 423 |

Centring was the trouble: the genotype's information was what remained of sums ten million times as
large, so BETA jittered by 1e-6 and climbs ran on for 200 rounds. (The first row is from 2,048 variants
and the others from 6,144.) We did not build a one-dimensional Firth climb on probes, which would save
perhaps another third of the bytes for rare traits.

A rigorous bound on the series alone, with no visit to everyone, fails at 0.2% cases: the penalty moves
the intercept by six cases in 1,240, and the series would have to reach the fifth moments.

## A guessed start

Tracing each variant's rounds showed that a series ends a fit almost exactly when BETA is below a threshold: 0.027 at
10% cases, 0.015 at 0.2%. So at 0.2% cases four series in five only found the start of a probe. And a rare variant's first probe,
with the covariates left at the null fit, nearly always needed a second. Both want the bend, and it can be guessed: if a
genotype is rare or in equilibrium, its variance follows its mean, so the bend is a multiple of what the design explains,
plus a constant. A wrong guess costs one more probe. Nothing new is opened.

| of 6,144 variants, S a series and P a probe | 10% cases, before | after | 0.2% cases, before | after |
|---|---|---|---|---|
| common: S | 4,425 | 4,397 | 960 | 959 |
| common: P | 0 | 120 | 0 | 2,598 |
| common: SP or PP | 118 | 54 | 3,217 | 1,010 |
| common: more | 28 | 0 | 394 | 4 |
| rare: P | 1,396 | 1,497 | 115 | 536 |
| rare: more | 132 | 31 | 1,238 | 817 |

**It cost accuracy at first.** The worst of 120,000 rows rose to 1.5e-7, at 50% cases with outliers, where the old code had 8.7e-8 on
the same data. Switching changes off in turn pointed at the probes that now end a fit with no series before them, whose
true error comes nearer to its bound. Their bound now counts 1.5 times: 7.3e-8 on those data, for 1% more CPU.
Fresh seeds then gave 1.0e-7 in 120,000 rows, and 1.4e-7 in 48,000 held to AVX2. That one is at 0.2% cases, where the old code has
9.0e-8 on the same data. We did not trace it.

Three smaller changes came with it.

- Series and first probes go in one round, since few series are followed by a probe now: 3% of a scan at 10% cases.
- A series' direction drops its last columns while they explain next to nothing, and the profile carries them as a known
  tilt: 0.59 to 0.51 ns. It needs the informative covariates first, as principal components are, and a large cohort.
- The non-carriers' series was refused whenever anybody could move far. For rare traits the fourth moments bound the
  same error more tightly, and refusals at 0.2% cases fell from 7,534 to 3,507 of 38,536.

Not built: a series without the bend, bounded by Bessel's inequality instead. On paper it holds below a BETA of 0.007,
and saves 4% of a worker's time.
