# Rows that depend on their own scan

## The problem

Release 0.4.0 was tried on a ten-site paper of 78 scans, which is now `bench/paper`. It withheld about 30% of the rows with a frequency of 1-5%, and which ones depended on
the order of the scans. The status blamed `min_carriers` for variants with thousands of carriers. Two rules caused most of the loss.

- `charter init` formed as many privacy groups as it could, and every row had to pass within each, in case a scan was ever reduced.
- If a scan differed from an earlier one at only some sites, three of those had to carry each variant. This held for any two traits, although only scans of correlated traits cancel a site's scores.

The second rule also stopped only accidents. A scan without one site and 5% of the others differs at every site, so the rule never applied, and the difference followed that site's scores.

## What was built

1. **One privacy group by default.** `--groups most` was added so that the earlier behaviour has a name, and the tests use it. With several groups every scan keeps the groups' rules,
   since a lost group cannot vote on the scan that leaves it out.
2. **Scans of correlated traits are compared on 1,024 variants** (`checks/dominance`). A site that dominates the difference at over 1% of them must consent.
3. **One rule for rows looks at the history, to protect people** (`checks/holders.rs` and `checks/differences.rs`).
4. **Each row names its rule,** and `cofit scan withheld` lists them.

These are single runs of `bench/paper` on seed 41, which was new, but was then used for each version below. None has the subtraction check. Shares are of the rows with 40 pooled carriers.

| | withheld at MAF under 1%; 1-5%; above | rows that change with the order | scans held of 78 |
|---|---|---|---|
| release 0.4.0, with two groups | 36.9; 30.2; 1.9% | 2.46% | 30 |
| one group, and the earlier rule only where some site differs in under ten people | 22.4; 5.0; 0.44% | 0.84% | 31 |
| a site with ten differing people hides the others | 22.1; 5.0; 0.44% | 0.52% | 30 |
| no rule for an approved difference of a few people, and the fixes after the attack | 21.5; 4.9; 0.44% | 0.007% | 32 |
| the target | 22; 6; 0.7% | 0.2% | 20 |

The two new holds are the men's and the women's scans of a trait that four sites lack. The other 30 are those of 0.4.0, and the study still takes eight rounds of approval.
The worst error of 25 rows against the pooled fit was 7.5e-8.

**A fresh seed misses the targets.** One run of `8cac45b6` on seed 90417, with the subtraction check, withheld 24.7, 10.2 and 1.0%. It held 28 scans in the plan's order and 31 in reverse, and 1.9% of the rows changed with the order, in 14 scans.
The rule `earlier_scan` withheld 10,171 rows in one order and 8,072 in the other. 0.4.0 was not run on this seed.

**The cause is scans that differ in just over ten people.** Under ten, the pair is approved and loses no row. From ten to about thirty, the sites that lack a variant take the count below ten. Four scans have 96% of those rows.

| scan | differs from | rows |
|---|---|---|
| height | BMI, in 17 people at seven sites | 1,763 |
| diabetes adjusted for BMI | diabetes, in exactly ten cases | 3,018 |
| two diseases in the African stratum | by our reading, a sum of five scans with and without BMI, which leaves the people of the small ancestries who lack it. The rows that passed are as many as one East Asian site holds | 2,513 each |

Many of these rows have too few carriers anyway. The rest are what the rule asks for, and whichever scan comes last loses them, so no exemption can make them independent of the order. The seed decides whether such pairs arise.
Holding such a scan for an approval, in place of withholding over some share of its rows, would meet the targets for rows at the price of four more holds. It was not built, since an approver would then lift a rule that nobody can lift today.

## Comparing scans

**Which traits correlate.** The raw correlation is not enough: `y + age`, adjusted for age, has the rows of `y` and a correlation of 0.1 with it. So each site also correlates the residuals.
Exact correlations of 2,500 traits would read every earlier column and its covariates in each job. A uniform sample of people misses a rare disease's cases and a small stratum, so the sketches use
threshold sampling. That in turn compares two rare diseases by their controls alone, whose residuals both follow age, and a floor on the variance mends it. The sites open votes and no coefficient. One sure site is enough, since an
attacker could make the traits unrelated at the sites of another ancestry.

**Who differs.** Each pair is tested twice: by the people whom only one scan analyses, and by those together with the people whose values differ. A covariate that only one scan has makes all of a site's people differ.
The earlier row rule covered a trait or a site covariate that differs at three sites, so a test of the people alone would have been weaker.

**What is opened.** The rounds also run for dry runs and held scans, which leave no history, and an exact variance among a few people is their genotypes. Three ways were considered.

| way | why it lost or won |
|---|---|
| each site's overall variance, times its number of differing people | It reads nobody's genotypes, but counts a mixed site's Europeans as hiding an African variant. The earlier rule did not. |
| the mean of each person's cluster of similar people | It bounds what any number of probes can learn, but needs a clustering at each site, and misjudges batches. It was not built. |
| the true variance, with noise of two carriers in the total | It was chosen. A site that is also an analyst could average the noise away in dozens of logged scans, which the threat model says. |

**Who consents.** The pair check asks every site at which a pair differs, which here is often all of them. So such a pair has its own count of objectors, and only the exposed sites are asked.
A variant does not count if the scans would withhold its row anyway, or every founder population would be asked about every stratum.

**Sums of strata.** There are exponentially many. The sites complete a division greedily from each stratum, and test all its subsets up to six strata. Of larger divisions they test those that leave out at most two.

## What an attack on the first version found

A second model attacked the program without the earlier rule, and compared each result with 0.4.0. Each of these gave site a's scores, or a person's genotypes, at all 80 variants that 0.4.0 withheld.

| attack | outcome |
|---|---|
| Unrelated traits without a's cases, and without its controls. `ALT_FREQ` gives a's table of alleles by status. | Fixed. Scans whose people are equal at some site are compared whatever their traits. A site that merely lacks a trait is exempt, or every complete trait that three sites lack would be held. |
| `y + 5 g`, conditioned on `g`; a covariate of 80 levels; `y + 3 w` with a scan of `w` | The levels are now centred, however many. The others fall to the comparison above, unless the disguised trait is simply missing at the site. |
| Ten people at a, of whom nine have no call | Fixed. A site hides others only if ten differ within each of its patterns of calls. |
| A rare disease without most of a's 23 cases, who never have 20 carriers | Fixed. Four carriers are enough among up to 100 people who have most of a site's variation. |
| Four scans that cancel all but one person at a; ten people of whom nine are of another ancestry | Open. 0.4.0 has the same holes once two more sites leave out such people. |

It also found a sound scan held: a site with 78% of the people has over 90% of a random twelfth of them at many rare variants. The other sites must now fall 2.5 standard deviations short of their share in the whole scan.
The tests found another. A variant with the same dosage for everybody has many carriers and no variance, and dominated wherever the noise was negative.

## The rule for people

The plan was to count the differing people among the sites whose files hold a variant. That misses a site that holds the variant and has no carrier, as after joint calling or imputation:
one person and ten at two sites of another ancestry then give that person's genotypes, which 0.4.0 withheld. So carriers are counted too.

The first version kept the whole earlier rule wherever some site differed in under ten people. The second lets one carrying site with ten differing people hide the others, which gained less than hoped.
Nearly all that was left came from one pair, diabetes with and without BMI, which differs in nine cases and had been approved for just that. Such a pair now has no rule for rows, as in `holders.rs`.

Scans with `--coding` or `--case-freq` keep the earlier rule, and codings keep the test of the alleles' shares. The tests showed that the sample of variants says nothing about one site's homozygotes.
Conditional scans keep it too. A second reader saw that two of them could otherwise give the products of every variant with a conditioning variant that only one omitted site carries.

A scan does not yet get a row back because the earlier scan withheld it by this same rule. That needs each scan's withheld sets in the history, and recomputing them is unsound after a rebuild or a new freeze.

## Naming the rule

Release 0.4.0 gave four rules one name on purpose. "A privacy group has one carrying site" tells a variant with one analysed carrier from one with none, which answers whether a known genome is in a stratum.
A row therefore names such a rule only if three sites each have their third of the carriers. The rule for shared covariates moved behind the carrier filter, whose totals a scan without the covariate opens anyway.

## What remains

[The threat model](../docs/threat-model.md#what-the-rules-miss) lists it. Comparing every pair of sets of people would close more, but 2,500 traits with gaps of their own make three million pairs, of about 7 ms and 4 kB each at a site of 210,000 (estimated).
The same cost applies today to each pair of correlated traits. Testing the first 256 variants alone would end most comparisons, and has not been built.
