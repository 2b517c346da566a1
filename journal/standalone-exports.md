# Exports that verify alone, and the digits that they show

## The problem

An export had no signatures, so only a member could verify it, and only while the consortium ran. Copying the signed
records into it was not enough. A batch held numbers and variant indices, while `N`, `SITES` and the scan came from the
plan, and the variants' names from the freeze. A plan has the null model's coefficients and a freeze has which sites
hold each variant, and neither should leave the consortium.

## What was chosen

Each batch now repeats what its rows depend on: the request's digest, the contributing sites, the people and cases, the
degrees of freedom, and a Merkle root over the variant list. The sidecar holds the batches as the ledger does, and `verify`
rebuilds the rows from them and compares cells as before. Rebuilding the batches from the file's rows would have made the
sidecar tiny, but GWAS-SSF omits rows and columns, and so does a filtered file.

For the variants' names there were three options.

| option | why not |
|---|---|
| the whole list in the sidecar | A region's export would carry millions of names that it has no row for. |
| the list's digest redefined as a Merkle root | Every store records that digest, so every site would have had to import or impute again. |
| a separate root in the freeze request | Chosen. A gateway without the list's file cannot check it, but one gateway with the file stops a false root. |

The sites cannot sign which batches an export should have, since a scan may be exported while it runs. The exporting
analyst signs the whole sidecar for that. For 0.1.0's batches this signature also stands in for the plan and the freeze,
and `verify` says so.

## Digits

The sites round before they sign, so the exact values are stored nowhere. The step for `BETA` and `SE` is a power of ten,
which makes them print short. `CHISQ` is rounded from its exact value and not recomputed from the rounded `BETA` and `SE`:
a step of 1e-4 of `SE` could move it by 1e-4 of itself, which is the whole tolerance of `LOG10P`. `LOG10P` is not stored.
Readers compute it from `CHISQ`, so the two tail functions are now part of the stored format.

## Measured

Two scans of 500,000 variants at 14 sites, in which 13% of the rows were withheld. The new program was a development build
on a very busy machine, and the old one a release build, so only processor time is given, and it is rough.

| | 0.1.0 | now, logistic | now, linear |
|---|---|---|---|
| ledger bytes a row, with signatures | 37.2 | 19.0 | 19.6 |
| sidecar | 1 kB | 16.0 MB | 16.4 MB |
| TSV | 114 MB | 115 MB | 115 MB |
| export, user seconds | 0.9 | 1.4 | 1.3 |
| verify, user seconds | 1.2 | 1.7 | 1.8 |

At nine million variants the sidecar would take about 290 MB (projected). A quarter of that is base64, which keeps the
sidecar one JSON file.

## Extreme inflation

The coordinator counts the estimates above a fixed multiple of the null median, and stores the count with each batch. So it
can tell whether the median is beyond that multiple without reading the rows again. The multiple is 2, or 1 + N / 250,000
if that is larger, since polygenic inflation grows with the sample. That slope is a judgement from published values for
height, and was not tuned on data.
