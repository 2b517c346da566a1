# The first visit

This describes release 0.2.0. The first visit has since been [removed, because it leaked](bugs/shared-pass-shows-more.md). Commit `91c75f3` has its
code, and its derivation in `docs/shared-pass.md` and `docs/byte-kernel.md`.

**The problem.** Thirty scans together cost nearly what they cost apart, and sent 217 bytes for each row and site. [sittings](sittings.md) had
concluded that scans cannot share arithmetic, because each residualises the genotype on its own design. A prototype showed that they can share one
residualised genotype, at the price of a slightly wider bound. This entry has the choices.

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

The figures below are from 620,000 people, 3,000 variants and 14 sites, with eleven covariates. Each is one run on a machine that was overloaded several
times over, so differences in time below about 20% mean nothing.

### When sharing pays

These are the seconds that all workers spent in kernels, with the shared stages and with each scan's own.

| scans | AVX-512 VNNI, shared | own | held to AVX2, shared | own |
|---|---|---|---|---|
| one with 10% cases | 5.2 | 3.2 | 9.6 | 4.2 |
| one with 0.2% cases | 9.4 | 5.6 | 14.1 | 9.1 |
| one quantitative | 3.8 | 1.8 | 7.2 | 2.3 |
| two common traits | 5.3 | 5.2 | | |
| three common traits | 7.4 | 8.4 | 14.0 | 11.1 |
| five quantitative | 4.5 | 7.7 | 12.3 | 11.7 |

We had hoped that a lone scan would gain too. It does not. A quarter of its time went to sparse variants, whose kernel fills one vector lane for each scan. The rest decodes twice, as the scan's own
stages do, and has no other scan over which to spread the cost of forming the byte planes. So a lone scan keeps its own first round, and sharing starts from three common traits or five others. On AVX2 that is a little early, but sharing
also sent 102 bytes a row instead of 146 for the three, and 61 instead of 132 for the five, with the null fits counted.

### Widths

These are bytes for each row and site, for six common, two rare and two quantitative traits. The gate took 2.0, the calls 7.8 and the direction 2.8 in each run.

| share of the tolerance for each kind of rounding | resolution of the sizes | largest hopeful β | sizes | series | bound | rows left for a second visit | all rounds, with the null fits |
|---|---|---|---|---|---|---|---|
| 0.04 | 128 | 0.09 | 10.9 | 34.6 | 3.5 | 25.3% | 103.5 |
| **0.1** | **128** | **0.065** | 10.7 | 30.7 | 3.3 | 26.0% | 100.0 |
| 0.1 | 512 | 0.065 | 12.0 | 28.8 | 3.3 | 26.2% | 99.5 |

With the first setting, the week's 30 scans sent 86 bytes for each further row. Second visits are about 26 of those, so they are where more could be saved.

### The gateway

In that week a small site's gateway spent 7.6 µs on each further row, of which the code of the scan group took 1.3. The operating system took 2.1, mostly in switching between tasks.
Copying took 0.6, and allocation, which the stages for one scan do for each row, took 0.9. Packing a vector field by field had cost 0.3 µs a row, so whole runs of equal fields are now packed at once.

A review found that 43 bits for the sum of dosages are too few for a trait in very large units: the mean replaces missing dosages, so its error reaches β. The width now grows with the trait's spread.
