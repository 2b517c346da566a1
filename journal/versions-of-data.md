# Proving that two results have one version of the data

## The problem

`meta`, `compare`, a randomisation and a PheWAS combine several scans, between which a site can change its files. [Outside tests](bugs/combined-on-requests-alone.md) made each of them give a wrong number so.
A plan's pins could not tell, since they are specific to their scan on purpose.

## The options

We built only the last. The others were judged by reading.

| option | verdict |
|---|---|
| make the pins comparable | They cover the analysed people only, so two strata never have the same one |
| one digest of each site's files | Any new column would part all earlier scans from later ones, and analysts would see which site changed |
| a digest of every column that a scan reads | Covariates may differ between strata, and hashing them again would slow every plan |
| pin a score's weights in the request | It covers only scores, and an analyst's copy of the charter can be old |
| have the sites count the people whom two scans share | It is exact, also after a withdrawal. But it needs a new job, all sites online, and the columns of every earlier scan |
| **a digest of the columns that matter, added up over each privacy group** | Chosen. The sum hides which site changed, and scans on different sets of groups stay comparable |

The columns are the trait's and those that choose the people. A fit has all of its columns, since its results are its covariates' estimates.
At first that included the values of a column that only has to be present. A randomisation was then refused after a correction of the trait alone, which its first stage never read. Such a column's digest now covers only who has a value.

## What it costs

A withdrawn person's values are erased, so a withdrawal changes the digest too, although two strata then stay disjoint. Hashing those values all the same would avoid that, but the sites must not use them.
So strata that straddle a withdrawal must be scanned again.

Other covariates and offsets get only a notice. Strata of ancestries or sexes commonly differ in them, and a small stratum cannot have `--polygenic`.
