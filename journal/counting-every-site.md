# Making every site count in a total

A total hides one site's sums only if the other sites really add to it. Release 0.1.0 broke that in two
ways.

## A site with constant dosages

A site with no typed marker near a variant imputes one dosage for everyone. Above 0.5, all its people
counted as carriers, although they add nothing to the fit. With five such sites of six, the published
estimate was the sixth site's own.

A site now counts at most 8 times the residual sum of squares (RSS) of its dosages, after an intercept and
its site covariates. We considered two ways to compute that.

- **From the first pass's sums.** They are weighted, in float32, and fill missing dosages. They give a
  lower bound only for variants without missing calls, so a second method would still be needed.
- **A regression of its own, on a prefix of the samples** (chosen). The RSS of some samples is a lower bound
  on that of all, so the prefix doubles until it allows the full count. The covariates' Cholesky factor is
  kept for each prefix, and is computed again only for a variant with missing calls.

With `min_carriers` at 1,000 and no site covariates, this takes 3% of the workers' time in a quantitative
scan of the Borealis preset, and 1% for a trait with 0.2% cases (`perf`).

The freeze uses the same code. A chunk's table does not hold the RSS, so a freeze now reads the records of
all carried variants. Storing it at import would save that read, but 0.1.0's stores would then have to be
imported again.

## A site whose sums are out of range

The scaled sums of a profile round, and the loss of a Newton-Raphson round, have no proved range. A site
beyond it sent a flag and zeros. The total was then the other sites' sum, and with three sites each of
those could read the other's score. One mistyped covariate was enough.

- **Let the total wrap.** The authentication tag treats an overflow as a forgery, by design.
- **Send random words instead of zeros.** They could not be uniform, for the same reason, and bounded
  noise hides a sum only in part.
- **Ask first** (chosen). A short round counts the sites that are out of range, at 2 bytes a variant, and
  if there is any, nobody uploads that variant's sums. This doubles the number of round trips in profile
  and Newton-Raphson rounds. We have not measured the effect over slow links.

A search for other placeholders found two caps, on a site's own Newton decrement and on its loss in the
null fit. A capped value is a known constant, which is as bad as a zero, so both are now sent as they are.

A site that could not continue a batch used to log the cause and wait for ever. It now declines the job with
that cause, which the scan's status shows.
