# Checking release 0.5.0 against 0.4.0

## Does the manual of 0.4.0 still work?

The first two checks took the program of `e7129cda` and the pages of `c0e1b6ed`.

**Names.** Every command, option, setting, metric and environment variable was taken from the README, `docs/` and `deploy/`, and looked up in the new program. None has gone, of 48 settings and 37 metrics.
The options that it does not know all belong to other programs, such as plink2, or to the project's scripts.

**Runs.** The tests of `c0e1b6ed` that follow its pages were run on the new program, with that commit's Python package. The README's commands, and the examples of exports, look-ups, models and the ledger, were run by hand.
The first scan, the worked study, the Python example, the notebook, the Snakefile and the upgrade from 0.1.0 ran unchanged. These did not:

| what broke | why | upgrade step |
|---|---|---|
| `cut -f3 state/audit/*.log` | the newest lines are in `audit.open` | yes |
| `cofit site init genotypes.pgen` | it needs `--allow` or `--allow-all` | yes |
| `--sites` and `--on-site-loss reduce`, in a new cluster | there is one privacy group | yes |
| four tests of Python's studies | they scan without site intercepts, or with a trait that too few sites have | yes for the first; the second is now refused instead of held |
| the tests of the metrics | one site's planted ages have another scale | yes |
| 17 of the guide's 300 rows, against that commit's oracle | a missing dosage takes its site's mean; they match today's oracle | yes |

With the first two steps applied, the old guide ran to its end. Its commands for the custodian, systemd and Slurm were checked only by name, and by `cofit demo --impute`.

**Both programs.** The help of all 82 commands and groups of 0.4.0 was compared with the new one. Of 485 options, none has gone, and only `site init --allow` has another default.
A consortium of ten sites was then made with 0.4.0, given a study of three traits, and started with the new program. Seventeen commands ran with `--json` before and after, and no key had gone from their output.
An export kept its bytes. In the rerun of the study, only the rare disease was held, for its sites without cases, as the changelog says.

## A fresh clone

In a new clone, the README's `cargo run --release --locked -- demo` built the program and printed its hits. `./test.sh --setup` then installed the tests' packages, and `./test.sh` passed the 18 tests of the documents, the demo and the packages,
which include the tarball's links. The machine already had Debian's packages, and the whole suite was not run from that clone. The website builds without a warning.

## Stored formats

`tests/upgrade` passed, with 117 tests.

| commit | fixture | what it has |
|---|---|---|
| `f9b056e`, `59f3082` | `releases/0.1.0`, `releases/0.2.0` | a whole stopped consortium |
| `a648cea` | `builds/a648cea`, `builds/a648cea-two-groups` | a ledger, stores and histories, with complete and unfinished scans, but no backup or audit log |
| `e75d93ed`, `f9afd1f4`, `c0e1b6ed` | `builds/e75d93ed`, `builds/0.3.0`, `builds/0.4.0` | four consortia each: both policies, PostgreSQL and arrays |

## The changelog

There were 88 fragments of 3,400 words. Joining them as they were would have told the story of the work: several described one feature at different times, and one fixed a bug that no release had.
So they were merged by subject, and the upgrade steps were sorted by who must take them.

Five steps were only in fragments of other kinds, or in none:

- a number that is far from a column's others now stops its scans;
- a site with several batches reads all its files at its first start, and may have to import again;
- a PostgreSQL password with a `?` must be changed;
- a standby coordinator needs its disk from the start;
- a GTF file of another build is refused.

A fix that makes some input fail is an upgrade step, which `changes/README.md` now says. Fixes of wrong rows got a table of their own, since a reader must act on those too.

## The time of a build, and of CI

The aims were to cut a third from a clean release build and to halve CI, without slowing a scan. **Both are missed, and nothing was changed.**

Each run of the compiler was timed in that clone, once, on a machine that was heavily loaded. They took 35 CPU minutes in all.

| crates | CPU seconds |
|---|---|
| `cofit`, the command line | 440 |
| `site` | 333 |
| `kernels`, `regression` and `web` | 124, 103 and 102 |
| our other crates | 530 |
| four crates for fonts and SVG | 82 |
| all other dependencies | 395 |

A third is 700 seconds. The only crates that no scan and no large export runs are those for fonts, which are 4% of the build, and are compiled while others are too.
The rest must come from `cofit` and `site`, which compile the nodes' `async` code, since that is generated in the crate that polls it. Optimising them less would change the machine code of the coordinator's and the gateway's loops, after the week had been measured on it.
So the order must be: box the nodes' entry points, lower `cofit` and `site` one at a time, and time a week after each. A trial at 0.4.0 took `cofit` from 350 to 154 seconds that way, and the whole build down by 17%.

CI compiles everything a second time for the Rust tests. `cofit` and `web` could be optimised less there, but the search for leaks runs that build's program, and no quiet machine was free to time it.

## What else the round of readability asked for

| aim | state |
|---|---|
| a model is one module behind a trait | done ([the seam](model-seam.md)) |
| a new model edits at most ten files | missed: 23 |
| the worker and the path for rows leave `site` | done ([the crates](site-crates.md)) |
| `Coordinator` and `GatewayState` are divided | missed: `impl Coordinator` is in 34 files and `GatewayState` in 60, up from 24 and 50 |
| the known issues and the index of bugs are generated | done |
| task pages, four pages of concepts, and the shared pass's equations | done, with [more pages than planned](the-manual.md) |
| somebody new joins a site from the manual, and follows a variant through the code | [done](a-paper-from-the-manual.md), and the gaps that showed are closed |

Import cycles were not counted again.

## Duplicates

A search for runs of six equal lines listed 423 pairs, of which 57 were equal to the letter. About twenty were read, mostly the longest. They were imports, the signatures of a trait's methods, a few lines that set up a test, and lists of fields that are repeated on purpose so that a new option cannot be forgotten. None was worth merging.
