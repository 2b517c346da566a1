# Stops for unsound models

Three kinds of scan gave wrong rows with at most a notice. They now fail before their first row.

| scan | before |
|---|---|
| a misspelt line of the dictionary, or a site without the file, and a BMI of 0 | 300 of 300 rows wrong |
| each site's own first PC in `--covar` | 225 false hits in 1,000 null variants |
| no site intercepts, with case rates from 0.1 to 0.6 | 66 false hits in 1,000 |

## The dictionary

Guessing which line was meant for a column caught another case and a range, and missed every other slip. Requiring a line catches all of them, and
the guessing is deleted. A `NAME` of `*` alone would undo that, so it is an error. An unused line is none, since one planned trait would stop all scans.
The inputs of formulas need lines too, because their bounds are lost in the same way.

Each site's report carries four bytes of a digest of its lines, so a sound scan takes no further round. Only if those differ do the sites gather a digest for each
column, to name all columns and sites in one message. Sending the lines themselves would have outgrown the first gather, and have shown the labels in a site's own file.

A slip beside a narrower pattern that fits, as `PC01` beside `PC*`, is still unseen, and the pattern's bounds apply. So is a slip in the line of a site covariate.

## Each site's own PCs

The test is that of the earlier notice: a mean of zero at every site. As a stop it has to spare sound scans, so two conditions were added.

- The name must be a numbered component's. Any name with `pc` would have stopped a `PCSK9` or a `pcv` that each site had standardised.
- Over half of the series must be centred. Joint components on which the sites do not differ can pass by chance, above all where many people lack them,
  which widens the allowance. Requiring the whole series would miss own components, since one site in some hundreds exceeds that allowance. This is reasoned, and was not measured.

There is no override, because `--site-covar` is valid for joint components too.

## Site intercepts

Requiring intercepts in `local up` was the other option. It would refuse sound plain models, and leave any other charter without the rule unprotected.

A binary trait already had Pearson's test, for a notice. A quantitative trait had nothing, and now has the score test on the null model's residuals, in one more round of a
null fit without intercepts. Residuals are used because a covariate can explain a raw difference, or hide one. Each site rounds its term as for case rates.
The level of 0.001 stops one sound plain model in 1,000, which costs its analyst one option.

The override is a label of the request, and no option of the model. It changes no row, so it stays out of the history, of the reuse of null fits and of the comparison of request keys.
A step of `--stepwise` is exempt, so that plain scans of earlier releases can still be followed up. A dry run ends before the null fit, and cannot tell.

`cofit synth` gives every site its own prevalence and mean, so the tests' harness adds `--no-site-intercepts` to a submission that names neither option.
