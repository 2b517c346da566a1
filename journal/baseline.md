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
