# The first visit

**The problem.** Thirty scans together cost nearly what they cost apart, and sent 217 bytes for each row and site. [sittings](sittings.md) had
concluded that scans cannot share arithmetic, because each residualises the genotype on its own design. A prototype showed that they can share one
residualised genotype, at the price of a slightly wider bound. [The derivation](../docs/shared-pass.md) is in the documents. This entry has the choices.

## Where the common covariates come from

A worker holds each scan's whitened design, over that scan's people alone. The residualised genotype needs the raw covariates, over everybody.

- Sending the raw columns for each group would resend them whenever a scan joins or leaves. Sending them with each design would double it.
- **Chosen:** a design says how each named covariate is a combination of its columns, which takes a few hundred numbers. The worker recovers the raw
  columns from those. They are then in each member's span by construction, so the only thing to check is that the members agree where their people
  overlap. Equal names do not ensure that: ranks depend on who is analysed. A covariate on which any site disagrees gets no coefficient.

The levels of a categorical site covariate are left out of the direction. There can be hundreds, and a batch seldom explains much of a genotype.

## Two tasks, and six rounds

With a direction that is stored for the freeze, one read of a chunk would do. We read it twice, first for the counts and the leader's products and
then for the series. The second task then knows each scan's mean, so missing calls need no sums of their own, and it skips what is withheld.

The direction waits for the pooled mean, which costs a round. Imputing each site's own mean would save it. But the total would then differ from the later
cross information by the covariates of the people with missing calls, and so reveal them.

The prototype regresses on a site's own columns with the average weights of all members. We use the leader's weights, and only once the leader has passed
its gate. Otherwise a scan that withholds a variant would still shape the other scans' totals. A ridge penalty keeps a site with few of the leader's people from extrapolating.

## Ranges for narrow fields

The higher moments of a residualised genotype have no range that follows from public numbers, because nothing public bounds its largest value. The options were:

- Bessel's inequality, after a round for the scalars. It leaves the scalars without a range, and gives each vector entry the root of the information, which is far more than it needs.
- A round that counts the sites that are out of range, as profile rounds had. It proves a range but does not narrow it.
- **Chosen:** a round of capped sizes. Their totals are the ranges, and with the score they give the precision that each sum needs. It is the same number of rounds.

A field never straddles two words. That would save the bits left over at the end of a word, but each part would need its own room for the sites' carries, and the parts' separate totals would be revealed.

## The bound

It is the prototype's, with these changes. A kernel reports one variance for each vector instead of a matrix. The noise of the upload is counted, and only against the shared entries:
the intercept's entry of the slope is by far the largest, and is never sent. Gershgorin's theorem replaces the exact largest eigenvalue. The growth of the weights is not capped.
The rounding of dosages to float32 and the error in a quantitative trait's residual variance are counted. The tolerance is 6e-7 instead of 8e-7, because published rows are rounded.

## Measurements

With the float64 reference kernel, 30,000 people at five sites and five scans in a group, the worst of about 530 rows was off by 2.5e-8. The first visit finished all
quantitative rows, and 79% and 53% of the rows of traits with 50% and 30% cases. With three site covariates it finished 38% and 27%. Those traits' case rates differ
widely between the sites, so the leader's regression suits the other members poorly, and the third and fourth derivatives' terms in *f* then dominate the bound.
