# What did a second person find in formulas, residual ranks and the results browser?

**Method.** Local clusters of three to five sites, through the command line and the page's HTTP interface.

## A leak through ranks

Under `standard`, `--covar age` and `--covar age^1.0015630754` both ran with `--rint-residuals`. At four sites of 1,000 people, their outcomes differed
in one swapped pair at each of three sites. The released `rint(y)` and `rint(y*age^0.0000740568)` differed in ten people, and the difference of their `BETA`s,
times the genotypes' sum of squares, gave those people's weighted genotypes to about 0.0002, where one allele adds 0.0025 or more. `strict` held both.
The analyst picks the exponent, and the pair check's holds show when it is too small. So the analyst needed no site to keep
[two versions of a trait](bugs/few-people-in-other-differences.md).

| option | outcome |
|---|---|
| Run the distance check on ranks under `standard` | Not built. Sites would have to keep the values of every ranked column. |
| Whole exponents only | It would refuse `rint(mass*height^-2.7)`, which is in use. |
| Two decimals | Built first. A step of 0.01 is only six times the one above, which is too little at small sites. |
| **One decimal, where the order of ranks depends on it** | Chosen. A formula can still have any exponent, since the sites write it. |

**What remains.** The rule narrows the leak, and does not close it. A column that hardly varies, such as a year of birth, is nearly linear in its powers
and its logarithm. In numpy, with four sites, residual ranks on `x` and on `x^1.1` differed in these numbers of people:

| people at each site | 300 | 1,000 | 10,000 |
|---|---|---|---|
| age, from 40 to 69 | 38 | 260 | 8,590 |
| year of birth | 0 | 4 | 338 |

Whole exponents would not help, since `log(x)` and `log(x)^2` are about as close there. Only the distance check closes it.

## What held

- Both policies held residual ranks with a filter that drops one or three people, or with a covariate that three people have. A formula that changes one person was held.
  One that changes a person at each of three sites passed under `standard`, as any such column does.
- Formulas gave the pooled fit with a division by zero, the logarithm of a negative number, a recoded -9 and levels of -0.
- In the middle of a scan, with a restart of the gateway, an edited input or formula changed no row. A disallowed input or a withdrawal stopped the rows.
- A site without a unit is not compared, and two different units fail the scan. Prose under `FORMULA` makes every scan wait, with the line in its status.
  The last release read no dictionary, so a stray `dictionary.tsv` needed an upgrade step.
- After a revocation, the page's routes for scans, traits, searches and genes answered 401, and `cofit lookup` failed. Neither served a row of a ledger that was rolled back.
  The page's row matched the export after a withdrawal and after its `forget`.

`strict` held some ordinary scans after residual ranks of a normal trait: the plain trait, and the second sex. The index of a scan that an accepted loss removed stays on disk, but is not served.
