# Studies and look-ups

Thirty traits in three ancestries were projected to take about 90 approvals and 360 consents. A committee approves a plan once.

## What a study is

| option | why it lost or won |
|---|---|
| A signed record of the study, with one signed approval of it | It would be a second way to lift a check, beside the approval of one hold, whose leaks took several fixes. |
| A free label on each scan | Whoever can submit could add a scan between the approver's reading and signing. |
| **The request key `study:NAME/PLAN/ROW/ROWS`** | The analyst signs it, a repeat runs nothing twice, and no stored format changes. |

`PLAN` is a digest of all the requests. A name belongs to its first scan's analyst and plan, and each place has one key, so a full
study can gain no scan. A study that is not full cannot be approved. `study approve` signs one ordinary approval for each hold, and
`consent --study` writes one ordinary consent for each request, so neither can lift more than the single commands.

A hold can still appear, or move to edited data, between reading and signing. So each listing saves the digests that it showed, and the
signing command uses those. A digest to copy from one command to the next would do the same, but only for those who pass it. At first somebody
who had listed nothing signed what waited. That special case is gone: no listing is an empty one.

## One approval

The trial was `synth --preset diverse --sites 6 --people 30000 --variants 4000`, with 30 traits in each of three k-means clusters of
PC1 to PC3, and `--covar age,sex --site-covar sitePC1-sitePC4`. The sites delegated their consent.

| | held at first | held after one approval | complete | refused after approval |
|---|---|---|---|---|
| each hold names one check | 86 | 27 | 87, after two | 3 |
| outliers and shares together | 86 | 0 | 87 | 3 |

The 27 had an outlier in a site covariate, and then too few sites. The share check now also weighs the columns without an outlier
of a scan that only outliers hold. Those columns have passed every earlier check. A scan that the pair or the distance check holds is
still not tested further, because the later checks open rounded totals of its columns, which could be subtracted from earlier ones.

The three refusals were first held by the size check. The guess was that their trait was at two sites, so such a trait's shared
covariates are now refused at admission. That changed nothing here: it is the stratum that leaves too few sites. Saying so before the approval
would tell an analyst whether a filter keeps anybody, which the size check's fixed message hides.

Dry runs leave no history, so a trait and its near copy both passed, and the second was then held. A study's dry runs now get a job of
their own, in which they count for each other.

An approver who was never shown the holds is refused. We briefly refused a site that had never listed its requests too. That made every site run two commands
for holds that an approver had already read and signed, so its one command covers those again, and prints them.

## A review of what one approval covers

A reviewer who wrote none of it used the command line on six local sites of 300 or 1,200 people, under `standard`. Existing tests already
cover an edited study file, another analyst's rows, forged request keys and a revoked approver of single scans, so those were read and not repeated.

| tried | outcome |
|---|---|
| One person's trait, `--time` or `--entry` edited, two people's values swapped, or one person withdrawn. Each came before the approval and before the consent, for Cox, `--coding`, `--polygenic` and `--condition` | held again every time |
| The coordinator and two gateways killed and started at the same two points | the approved scans ran |
| A dry run shown, then other scans submitted under its name; another analyst's dry run of that name; the name in other capitals | nothing signed |
| A near copy of an approved trait, submitted after the study ran | held |
| A look-up's outlier approved, then the trait scanned with `--coding`, `--condition` or `--site-pcs` | runs on the same variant, as documented; a scan of all variants is held |
| **A scan that differs in one person, admitted before the approval or before the consent** | **both run** |
| **Rows of one study that differ in one person, and are held for the same harmless cause** | **all run** |
| The analyst lists the holds, and an approver whose profile is in the same folder signs | signed unseen |
| A site lists its requests before there are any, and consents later | covers all, as if it had never listed |

**The leak.** Two sites lack a trait, so its scan is held: who is analysed is the same as everyone at nearly every site. The analyst then scans it
with `--keep-if 'age<71'`, which drops one person at a third site. That differs from everyone at three sites, and passes. Once the first scan is approved,
the two scans' allele counts differ by that person's genotype at 30 of 30 variants. `check_pairs` asked only whether the approval named the pair check,
not for which column or against which scan. A column that is near another then skips the distance check too.

A site that does not delegate is still asked, and the scan waits for it. But its request quotes only the hold that was approved. Under `strict` the
distance check held the filtered scan. Rows of one study were not tried there.

**A first fix,** which [a list of differences](bugs/approval-covers-unlisted-pairs.md) has replaced. A finding now has the other column of its pair. For each near pair of an approved scan with another scan, one more round counts the sites
at which the two differ although no approved hold singled them out (`checks/unnamed.rs`). If there is one, the scan is held again, naming the other scan.
Each such approval adds a site, so the holds end. A job with no such pair takes no further round. The other rules were rejected by reasoning alone:

| rule | verdict |
|---|---|
| an approval covers only the scans that its hold lists | every later scan of everyone is a near pair too, so a busy consortium would hold the scan again and again |
| it also covers its own study | the history does not know a scan's study |
| it covers pairs that differ at as many sites as the named one | a filter can match that number |
| **it covers differences at the sites that approved holds singled out** | chosen: traits with gaps at different sites still need one approval each |

This closes the first bold row if the person is at a further site, as above. The second stays: the filtered row's own hold singles out that person's site,
in the same words as the harmless cause. From the source, an approval also still covers close versions of a trait that differ at three sites, and sums across
site sets, and one of the size check covers everything. A hold for site sets names no other column, nor does a finding that was stored earlier, so either can now need a second approval.

`no_sequence_breaks_a_promise` failed the first version, which singled out nobody if the named scan had no entry in the history, as a duplicate has none. It now
accepts a further pair hold, as in seed 49, only if that names a new pair with another scan, and at most one pair for each site. Seeds 37 and 39 fail for
[another reason](bugs/lost-set-counts-as-far.md).

A second reading found two qualifications, neither of which has been run. The new total shows the sites whether two near pairs differ at the same site, though not at which.
And an approval that names a duplicate may add no site, so the holds are sure to end only once no fresh duplicate precedes the scan in its job.

The first Cox and `--polygenic` attempts showed nothing: one was never held, and the other was refused for having one chromosome. Both were repeated on other data.
Not tried: edits after the last consent, a new freeze in between, and a revocation in the middle of `study approve`. From the source, Python's
`Study.scans()` and `loci()` also count as a listing, although they show no hold.

## One round for a paper

`bench/paper` still took eight rounds of approval and consent, for three reasons. A held scan was not tested further, so each approval revealed the next check. Held scans were not compared with each other, so each
admission gave the next one a new difference. And seven scans went through all of that, only for the null fit to refuse them.

| change | what it does |
|---|---|
| Refuse early | A covariate that varies at one or two sites, and the shared covariates of a stratum at one or two sites, need only counts of sites |
| A listing | After a job's decisions, a second pass takes a study's held scans through every check, against all admitted scans and each other. The approved job has the same setting, so it finds nothing new, and asks every site at once |
| One commit | `study approve` sent one approval at a time, and each started a job with whichever had arrived |
| Waiting in order | Only the later scan of a pair lists their difference, so it waits for the earlier one |

These are single runs on seed 90417. With the first three, and waiting only for listed scans, the plan's order took 1 round of 11 steps, against 8 of 42. The reverse order took 2 of 12, against 8 of 55.
With all four, on the fresh seed 55103, each order took 1 round of 11 steps, and 7 scans were refused at once. The plan's order held 22 scans and withheld 25.1, 6.9 and 0.57% of the rows. The reverse held 34 and withheld 26.6, 7.1 and 0.57%, and 2.3% of the rows changed with the order.
So the targets of 20 holds, 22 and 6% withheld, and 0.2% by order are still missed.

**What the listing opens.** Later checks were kept from held scans because their rounded totals could be subtracted from an earlier scan's. But two dry runs that differ in one person each pass, since neither enters the history, and open the same totals.
So a listing shows nothing that was not already within reach. A column with an outlier is still not weighed, and a scan that fails the size check is still not compared.

**Wrong guesses.**

- We first listed deferred scans as if they were held. Seven scans were then held only for their difference from another held one, which left 28 holds. A deferred scan now gets its own decision first, and the coordinator has the study listed again once all are decided.
- We refused every scan with covariates that fails the size check. Three tests showed that approvals do allow a scan with four people at each site. The refusal now needs a site of 100 people.
- A panel of 24 assays took two rounds. A scan that needed no consent overtook an earlier one, which then failed the distance check against it. That check names no scan, so such a scan now waits for all before it.
- A job that admits nothing does list its deferred scans, which a dry run at first did not. One of 48 random studies then had a hold that its dry run had not foretold.

Judging every scan against all earlier ones, held or not, would need only one pass. It lost because a sound scan would then wait for an approval of another.

**The next study.** A consent was to one exact set of people, and each trait has its own gaps, so every later trait of an ancestry at four sites was held again. A consent now covers the same stratum and filters, at as many sites, with over half of the same people.
A standing consent to any stratum had been rejected, since three regions then gave the tenth site's scores.

**Outages.** A study's scans resume when a site that was not ready is ready again. A site that hangs while connected never shows that it has recovered, and resuming would only repeat the timeout. A scan outside a study still waits for `scan resume`.

**Not built.** A dry run does not forecast the withheld rows. A rerun after new data takes one round without a rebuild, but a rebuild and new holds are still separate consents.

## Loci of a study that is not complete

`study export` writes the complete scans and then fails. A function cannot both return a table and raise, so `Study.loci()` returns the complete
scans' loci, and warns of each other scan by name. It raises only if none is complete.

## Look-ups

The sites sign batches of 512 rows. Verifying 200 variants in 1,000 whole-genome scans would take 200,000 batches, at the 9 KB each of
the trial below about 2 GB. So the coordinator copies the rows out. The reader then verifies up to 500 batches: the 250 with the smallest p-values, and
250 at random, which catch a forgery of 2% of the others with a probability of 99%. A row that is left out goes unnoticed. A Merkle tree over each batch's rows would allow proofs, but
changes what the sites sign. It was not built.

With 1,000 scans of 20,000 variants on SQLite, 200 variants took 3.4 to 3.8 s, and 0.2 s of the client's CPU, on a shared machine
with three times more busy threads than cores. Every one of the 40,000 batches had a wanted variant.

That version listed all of a scan's batches to find the wanted ones. And for over 64 names it fetched the whole variant list, which we noticed only
because the index below gained so little: 1.0 to 2.0 s against 0.9 to 1.1 s, for ten scans of 2 million variants. The names now take one pass at the coordinator.

| finding a variant's batch in SQLite | verdict |
|---|---|
| the sequence number in the table of claims, as PostgreSQL has it | every claim of an existing ledger would have to be rewritten |
| a map in the coordinator's memory | over 200 MB for 1,000 scans, and minutes to build after each start (reasoned) |
| **an index on the block of 512 variants, computed from each batch's own list** | chosen: no new format, and the claims show if damage hides a batch |

Each wanted batch is still read, hashed and decoded whole, at about 100 µs of CPU, of which a third is in the ledger's one reading process.

On a busy machine, `bench/known_variants.py --scans 2` took 0.63 to 0.68 s at 9 million variants with all 400 rows verified, against 2.1 to 4.2 s with none.
A hundred scans, with each of the 200 variants in another batch, took 1.4 s. That projects to at most 14 s for 1,000 scans, if the ledger is in the page cache.
