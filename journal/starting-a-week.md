# What a week's start costs the largest gateway

**The problem.** At full size the week's first rows came after 110 s. Plans ended at 33 s and models at 44 s. The rest went into sending 3.4 GB of designs to 37 workers, and preparing them there.

The local figures are of a site of 195,000 people among five, with the week's 30 scans and own PCs, on a machine with three to five times as many busy threads as cores. Wall times there mean little.

## A wrong guess

We expected the models, which were built under one lock, to be most of the gateway's share. They took 8 of its 59 CPU seconds. Admission and the null fits took 51, and a third of that was in two small checks.

| in the first profile | share of admission and plans | change |
|---|---|---|
| the check of the column for sex read it once for each of 11 labels, for every scan, on admission's one thread | 18% | It reads it once. |
| the search for codes for missing values sorted every covariate several times a scan | 14% | A histogram proves that a continuous covariate has none. The verdicts are the same. |

Together they took admission and plans from 51.2, 63.1 and 61.5 s to 39.0, 45.6 and 42.5 s, in alternating runs.

## Models

A job built its members' models one after the other, and all other jobs waited for the same one. It now starts a task for each, of which four compute at once. A long scan's model goes to the workers as soon as it is built.
The CPU is unchanged, at 7 to 9 s. We did not measure the wall time on an idle machine.

A model's profile is flat: its Gram matrices and own fit 48%, the ancestry 18%, and loading its columns 10%. The ancestry is now computed once for all scans.

## Designs

| bytes for each person and worker | before | now |
|---|---|---|
| 11 covariates | 88 | about 21 |
| the ancestry's 8 orthonormal columns | 65 | under 0.1 |
| a binary trait, with who is analysed | 9 | under 0.6 |
| a quantitative trait | 9 | 2.1 |

The figures now are from a test's site of 17,000 people. Phenotypes are short decimals, which Pcodec stores near their entropy. Real PCs have about six digits, and will take a byte more each; those of `--site-pcs` have all their digits, and hardly shrink.
The gateway checks each vector's round trip. Orthonormal columns do not compress, so a worker computes them from the covariates that it has anyway, and compares their digest with the gateway's.

One byte for a binary outcome came first, and left 255 of 423 bytes for the week. Pcodec replaced it.

## A restart

After a kill, the gateway above needed 10 CPU seconds until the next rows: 1.3 to read its phenotypes, and the rest for 30 models. Workers keep their designs, and are sent them again all the same.
A worker could list what it still has. But it may drop a spare before the gateway names it, and the designs are now a tenth of their former size, so that was not built.

## Fewer passes over the people

`bench/week_start.py` has the largest site's 212,000 people, a gateway of four cores, and a worker that runs for a third of the time. The figures are CPU seconds
of single runs under a load average of about 40 on 32 cores. The parts are from profiles.

| part | at `79573d56` | at `7cbf6038` | change |
|---|---|---|---|
| the gateway's plans | 21.9 | 12.2 | The logistic terms are vectorised. A site's own columns are computed once, and the Gram matrix and the score take one pass. |
| its models | 11.9 | 8.3 | It mixes the design from the covariates, as below. |
| its quality control | 8.6 | 4.8 | It takes the design without a basis, which it had never used. |
| the whole gateway | 56 and 59 | 39 | |
| the worker computes the design again | 2.35 | 0.41 | It mixes it too. |
| its basis | 0.80 | 0.32 | It is sent the outline, and the ancestry's coordinates. |
| its sources | 0.54 | 0.18 | They are combined in one pass. |
| the whole worker | 10.6 and 9.9 | 7.2 | |

**Mixing.** The general way to a design copes with any covariates, by dozens of passes. Its result is linear in them, so the gateway finds the coefficients on 4,096 people, and checks them on everybody to 2e-14.
It then uses the mixed columns itself, so that it and its workers have the same bits. If the check fails, both take the general way.

An independent attack ran 40 linear scans against extended precision, with vast units, far origins, heavy tails and nearly collinear covariates. Its 3,800 rows had the earlier program's statuses,
and a worst error of 6e-8. It did not try offsets or Cox models.

## On a quiet machine

Admission now uses all of a gateway's cores. These are three alternating runs of each program on an AMD EPYC, with all the changes above. Times are from submitting.

| | `79573d56` | now |
|---|---|---|
| admission ends, s | 9.9, 10.3, 10.0 | 8.3, 8.3, 8.1 |
| plans end, s | 23.6, 23.0, 22.5 | 17.5, 17.6, 17.4 |
| the first 128 variants of all scans are published, s | 71.5, 61.8, 61.7 | 50.3, 50.5, 50.1 |
| the gateway's CPU, s | 62.8, 58.7, 58.7 | 38.3, 37.6, 37.6 |
| the worker's CPU, s | 14.3, 11.3, 11.2 | 8.4, 8.1, 8.4 |
| the worker's peak, MB | 1,178, 1,178, 1,175 | 1,146, 1,158, 1,142 |

At full size, on other and busier machines, the plans ended after 22 s and the first rows came after 48 s, against 34 and 54 s at `79573d56`. A slow worker held 1.36 GB.

**So the targets of 45 s and 1 GB are both missed.** Half of the time is still the slow worker's, and its profile is flat: the moments take 19%, the system's clearing of new pages 13%, and no other part over 10%.
All of that needs the null fit, so the worker idles for the first 17 s.

| not built | why |
|---|---|
| Send the workers their finished rows. | That is 130 bytes a person and scan instead of about one. |
| Touch the worker's memory while it idles. | It would save about an eighth of the preparation. Every worker would take that memory before it knew of any need. |
| Keep age, sex and the later components only in the rows that all scans share. | It would save 40 of 130 bytes a person and scan. But a tile of float32 would need three transpositions instead of two, in every later read (reasoned). |
| The same for the rows of float64 alone. | It would save 24 bytes, and give the two kinds of rows different sources. |
| Merge rounds of the null fit. | Only 2 of about 90 could go. |
| Keep a model after its scan. | A week's models are new. |

## What is left

Each scan's separated people are found in its admission, and again in its plan. The null fits are flat, with Gram matrices at 9%.
