# Comparing columns between sites

One site's other unit or coding [made every row wrong](bugs/columns-differ-between-sites.md). The checks of a trait's sign and unit and of the coding of sex
ran after the rows, ignored other covariates and filters, and only gave notices. One comparison before the admission replaces them.

## What the sites open

| option | rounds | what other sites see | verdict |
|---|---|---|---|
| bisection for the median spread and percentiles, as the earlier check did for the spread | about ten | the median site's, and many counts | too slow for a look-up at 80 ms |
| secure histograms of the sites' values | four, since a percentile's grid depends on the spread | every site's rounded values, without names | names would follow from the verdict and from the sites' known designs |
| each site's coarse profile, gathered | none, beside the gather of the columns' reports | every site's rounded values | built |

The counts of rounds for the first two are reasoned, and neither was built. A profile holds less than a paper's table of cohorts, and reaches neither the coordinator nor an analyst.

A profile is made from everybody who has not withdrawn. Making it from the analysed people would let an analyst move a filter and read a person's value from the change.
A named code has five people and 1% of the site. An end of a range has five people at or beyond it, and is rounded to between a quarter and a half of the spread, or more coarsely in a long tail.
A column of 0 and 1 always names both, since its codes would otherwise show whether a site has five cases.

## The rules

A prototype in numpy gave the starting point: with up to five numeric codes some site must have them all, the spread is within 1.9 times the median site's, and the
percentiles lie within the median site's range, widened by half. It caught age as months, days, year of birth, centred or z-score in each of 14 real cohorts, and stopped two sound ones, both mostly of children.
Four things were changed.

- A site with 0, 1 and 2 for sex hid another's 0 and 1. So a set of codes that is the commonest set shifted is outvoted in any case.
- The prototype's false alarms in age bands were all skewed laboratory values, so the range is widened by 0.9 above. Haemoglobin in g/dL, a factor of 1.6, is still caught.
- With an even number of sites, each is held against both middle ones. Against either alone, half of the sites could share an error unseen, or only the sound half would be named.
- A site that has confirmed still votes. If it abstained, the other side of a tie would then agree with itself and pass.

Text labels such as ancestries truly differ between sites, and have [rules of their own](#labels).

## Sex

Exchanged labels have the same codes, so only the genotypes can show them. The gateway takes sexes from the sample files beside its genotypes, or else from the survey of X.
Asking the workers for X at each admission would make every admission wait for them, so the freeze now takes that survey. A gateway that has lost it abstains until a scan has finished.

## Confirmations

A line in `recode.txt` was the first idea. It would outlive a change of unit, and would change the files' digest. The gateway instead notes each outvoted column's profile, and
`cofit phenotypes confirm` copies those notes. A confirmation holds while the codes are among the confirmed ones, or the spread is within 1.4 times and the ends within 0.3 of the range.

## What a second reader found

A second reader, on five sites of 2,000 people, got wrong rows past the first version in four ways, and lost a confirmation.

| find | outcome |
|---|---|
| A trait under 1% with cases and controls exchanged had only the code 1, as a cohort of cases has | Fixed: any 0 makes the column binary |
| Shifted codes passed if any site had six levels | Fixed: up to twelve codes are named, and a shift is outvoted among any number of them |
| `Current` passed beside `current` | Fixed |
| A reversed yes-or-no covariate with 10% of one answer, and a 2 for unknown beside 0 and 1 | Left at first, since sound flags, such as that of an ancestry or an array, are as lopsided. Trends and polls now find both |
| Using an outvoted trait as a covariate erased its note, so that it could not be confirmed | Fixed: a note lasts until its column changes |

The command confirms every noted column, also one that an earlier scan found and nobody has mended. It prints their names, and `--column` picks one.

The first version stopped none of the 31 traits of `cofit synth --preset borealis` at 20,000 people, of the 32 of `diverse` at 20,000 and 200,000, or of the 78 scans of `bench/paper`.
Nor did it stop the ages of 13 adult cohorts of R's `survival`. It stopped both cohorts of children, and the two whose ages really are shifted or in months. Those counts were not repeated after the fixes above.

## Trends

A balanced trait, a z-score and a yes-or-no covariate keep their profile when they are reversed, and we had called that a limit. But such a column does harm mostly where it goes with the trait, and that trend then has the wrong sign.
So each site also tells whether the trait rises or falls with each compared column, and is outvoted by twice as many sites of the other direction.

- Both columns are cut at their medians, with twenty people on each side. Pearson's correlation would let one extreme person decide what the other sites see.
- A trend needs five standard errors and a correlation of 0.08. These are judgements, and no real cohorts were tried.
- It counts only if one of the two columns could be reversed unseen. A rare disease that falls with age, as with old controls, so stops nothing.
- A site that has confirmed either column is not asked, or a cohort of children would have to confirm again for every trait.
- A trend is confirmed like a column, so no stored format changes. The usual message grew from 128 to 256 bytes, so that it still takes one round.

A second reader found no way to open a person through the trends. The limits are public, so at a site of under 200 people one corrected value can decide whether a trend is told. An analyst cannot move them, since filters are ignored.

## Labels

A site that lacks `Yes` and has `Y` is wrong, and one that lacks `AFR` and has `SAS` is sound. The two have the same structure, so no rule on the sets alone can part them.

| option | verdict |
|---|---|
| Outvote every site that lacks a usual label and has its own | It stops each stratified scan of a consortium with another ancestry. |
| Outvote only if a filter names the lacking label | `--by ancestry` names every label, and a covariate's `Y` would pass. |
| Use the words too | Built. A name such as `ancestry` or `batch`, or a label such as `EUR`, marks groups that each site has its own share of. Elsewhere an abbreviation, two replaced labels, or one replaced label that a filter names is outvoted. |

One synonym in a covariate, such as `Ex` for `Former`, therefore passes. It gets a coefficient of its own at that site.

## Polls

Three faults passed the profiles, and telling more of each site's values was ruled out. They are put to a secure sum of votes instead. Each site judges itself against the totals, and only the outvoted name themselves.
The first round shows whether any poll is needed, so a scan of a rare disease with age and known sexes still takes one round.

**Extra codes.** Outvoting any code that only one profile names would stop counts, since a fourth child is over 1% at one site and under it at the next. It would also miss a code in under 1% of the people.
So the sites say whether anybody at all has a further value. A site with five such people is outvoted if as many sites have none, and would have had eight at its rate. A site with one to four counts twice against that, since it suggests a tail.
The first weights, in steps of five, missed five people in 600 beside four sites with none. Steps of three find them.

**Times.** A profile of the times would show each site's follow-up, and its unit does not matter. Each site gives only a class: near zero, far from zero, unclear, or calendar dates.
A ratio of the earliest to the latest time alone was rejected for the last class, since a cohort of 85-year-olds has 0.98. Far from zero needs enough events, or a trial with few late events would count.
That was first a fixed 50, which let dates pass at a site with 40. It now falls as the earliest time nears the latest. Times from 16 to 115 count as ages even if they reach nearer to zero.

**Trends outside the scan.** Trying every shared column would read thousands, and cases go with batches, arrays and years of recruitment in either direction.
So the anchors are age, sex, ten usual measurements and up to twelve other positive ones, which the sites choose by the hashes of their allowed columns' names. Gathering the names would have cost a round.
With hashes alone, two more columns in a test's file displaced its BMI.
Half of all sites must oppose a trend, and more anchors must be against the site than for it, since an anchor can be wrong too. A case-control cohort with chosen old controls and no other anchor has to confirm once.
A trait that is mostly cases at one site now counts as reversible, since it passed beside sites that were all balanced.

A ranked trait has no profile, and is always polled.

Polls read only plain columns, since an analyst could vary an expression until an answer turned on one person's value.

These limits are judgements, and were tried only on simulated cohorts. None of 126 dry runs was outvoted, of every trait of `cofit synth --preset borealis` and `diverse` at 30,000 people, with and without age and sex.
