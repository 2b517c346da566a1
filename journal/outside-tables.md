# One matcher for outside tables

## The problem

`meta`, `lookup` and `score prepare` each decided for themselves which listed variant a row means. An outside test found eight wrong
answers in them, and each was a rule that one reader had and another lacked. Only `meta` knew of mirrored indels and of other builds, only
the score left out a row that fits two variants, and only `lookup` knew the name `RISK_ALLELE`.

## The design

`TableMatcher` in `crates/genotypes/src/outside` takes every row of a table, and then judges the table. `VariantColumns` reads the columns
for `meta` and `lookup`. The callers differ in two things only: whether they have frequencies, and whether a table of another build is
refused or matched by its IDs.

| question | chosen | rejected |
|---|---|---|
| Which rows wait for the verdict? | Indels and A/T and C/G SNPs. A look-up holds back all of its at most 10,000 rows. | Holding back all would about double the memory of a genome-wide `meta`. |
| How is a further column of alleles found? | By its cells in the first 100 rows. | A list of names misses the next name. |
| Is a bare `A1` the effect allele? | Yes, unless it is the listed REF at 95% of the SNPs and no frequency confirms it. | Refusing every bare `A1` stops most older consortia's files. Refusing the name `FRQ` stops PLINK's dosage output, and misses MungeSumstats' files without it. |
| When does a frequency settle an A/T SNP among mixed strands? | When Bayes' rule, with the file's shares of reversed SNPs and of opposite frequencies, leaves a doubt of under 0.1%. | Keeping each SNP whose frequency agrees. With 10% reversed and 10% opposite, that rule gives 1.2% of the kept ones the wrong sign, by the same formula. |
| Does a stated REF bind if the file's SNPs show that it is often wrong? | Yes. The indel is then kept only if it is listed as stated, and its mirror is not. | Ignoring the statement keeps more indels from BED files, but takes an insertion for a deletion. |
| Where is the overlap counted? | At the rows whose nearest listed variant is a scanned, common one. | Over the whole list, the few unmoved variants of another build outnumber a tenth of a regional scan. Against all of a file's rows, a regional scan refuses a sound replication file. |

The thresholds are choices, and were not tuned on real files.

## What it cannot see

A file whose every A/T and C/G SNP is reversed, and whose other SNPs are forward, passes if it has no frequencies and keeps no order.
So does a mirrored indel in a file that neither states REF nor keeps an order, if the list has only one of the two.
