# The baseline

The first complete version is tagged `baseline`: commit `744aa32cf6340186f8911f8ba78d1f848f6438f7`.
It takes plain Newton steps with full matrices in float64, and has no admission rules. Later work is
measured against it:

    git worktree add ../baseline baseline && (cd ../baseline && cargo build --release)
    .venv/bin/python bench/scan.py --cofit ../baseline/target/release/cofit \
        --variants 1000 --plink 50 --check 40 --threads 8 --seed 1

Run the script from a later checkout, as here. It then draws the data with that checkout's `synth`, whose
planted separations changed just after the tag ([synthetic-cohorts.md](synthetic-cohorts.md)).

620,000 people at 14 sites, 12 covariate columns, 1,000 variants, on a 32-core Xeon with AVX-512. Every
run is listed. **The machine was overloaded** (load 100-160), so the wall times mean little and both
programs' CPU times are probably high.

| scan | seed | wall s | CPU ns a dosage | plink2 | bytes up a variant a site | peak MB, all nodes | worst error |
|---|---|---|---|---|---|---|---|
| 10% cases | 1 | 72 | 234 | 263 | 3,019 | 1,598 | 2e-10 |
| 10% cases | 2 | 16 | 235 | 192 | 3,045 | 1,536 | 4e-10 |
| 10% cases | 3 | 72 | 229 | 275 | 2,968 | 1,545 | 1e-9 |
| 10% cases, site intercepts | 1 | 74 | 236 | 376; 1,113 with site dummies | 2,706 | 1,580 | 9e-11 |
| quantitative | 1 | 3.3 | 17 | 29 | 160 | 1,359 | 2e-14 |

plink2 was timed on 50 variants (20 with site intercepts), which is few: its figure moves by a third between
runs. About 40 rows of each scan were refitted, the most extreme among them. The trait with 0.2% cases
was not timed.

So the baseline costs about what pooled plink2 does. Workers take 96% of that. The gateways' 7-8 ns
include reading phenotypes and the null fit, which a scan pays once however many variants it has. No
gateway or worker held more than 230 MB, and the coordinator 38 MB.

**A known fault.** On a separated variant whose Firth estimate is -2,715 with an SE of 952, a build from
shortly before the tag was 1.7e-6 from the pooled fit ([oracle.md](oracle.md)). Rounding grows with the estimate.

## Timing the yardsticks

plink2 was first timed on 40 to 100 variants, and once on data pooled by threads that shared a reader, which
may have garbled them. Nothing checked that it had fitted our data. `bench/targets.py` now gives plink2 and the
baseline an even sample of 512 variants of the scan's own data, and fails if plink2's BETA is over 0.05 SE from
cofit's. Reversing the dosages of the smallest site (0.7% of the people) put half of a sample over that.

One run on 8 idle cores of an AMD EPYC with AVX-512, 620,000 people, in nanoseconds a dosage:

| trait | plink2 | on each quarter of the sample | its worst BETA, in SEs | baseline | its bytes |
|---|---|---|---|---|---|
| 10% cases | 99.9 | 95.5, 97.7, 105.1, 101.3 | 1.3e-2 | 171 | 2,953 |
| 0.2% cases | 180.9 | 180.6, 175.4, 189.7, 178.1 | 8.9e-5, in the 507 fitted by the same method | 249 | 4,056 |
| quantitative | 6.7 | 6.9, 6.6, 6.8, 6.5 | 1.0e-3 | 8 | 178 |

We had first allowed 0.01 SE, which the first row exceeds. We raised the limit, since plink2 fits in float32,
and data in the wrong order are off by far more.
