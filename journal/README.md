# The journal

One entry for each design decision: the problem, what was tried and measured, what failed, and what
was chosen. Entries record what was true when they were written; [`docs/`](../docs) says what is true
now. "Prototype figures" come from earlier throwaway code, and not from this repository. The designs
that lost are in [`experiments/`](../experiments/README.md). [The bugs](bugs/README.md) have a page each.

Release 0.3.0 replaced three designs. Read the later entry first.

| subject | earlier entries | replaced by |
|---|---|---|
| who keeps the ledger | ledger-failover, ledger-elections, ledger-damage, witnesses | [copying-the-log](copying-the-log.md), [refilling-the-database](refilling-the-database.md) |
| what a file means | allele-matching, array-checks, phenotype-files | [input-contract](input-contract.md), [arrays-by-declaration](arrays-by-declaration.md), [phenotype-dictionary](phenotype-dictionary.md) |
| the default fit of separated variants | firth | [log-f](log-f.md) |

| entry | question |
|---|---|
| **Running a scan** | |
| [jobs-and-epochs](jobs-and-epochs.md) | How can one mechanism recover every joint computation? |
| [scan-groups](scan-groups.md) | Why is a batch of many scans one job, and what happens when one of them fails? |
| [shorter-jobs](shorter-jobs.md) | Why did a restart cost a minute, and what bound the rate after an outage? |
| [larger-jobs](larger-jobs.md) | How large is a job, what counts in the window, and what happens while a worker is absent? |
| [fair-shares](fair-shares.md) | How do several analysts share one pass, without one waiting for another's week? |
| [shared-pass](shared-pass.md) | How do scans share their reading, and how much is in flight? |
| [thread-scaling](thread-scaling.md) | What keeps a worker's threads busy, and what does a gateway cost? |
| [starting-a-week](starting-a-week.md) | What do admission, models and designs cost the largest gateway before the first row? |
| [site-timeout](site-timeout.md) | When is a site lost, and not merely slow? |
| [pass-watch](pass-watch.md) | How are a thousand running scans watched, and why does each keep its own lease? |
| [striped-links](striped-links.md) | How does a link carry a week at 1% loss, and let short messages pass? |
| [transport](transport.md) | Why frames over TLS, and not gRPC? |
| [flagging-credible-sets](flagging-credible-sets.md) | What can be said of a set whose causal variant may be withheld, or absent at some sites? |
| [finishing-fine-mapping](finishing-fine-mapping.md) | How does a search go on past withheld rows, polygenic offsets, uncalled leads and withdrawals? |
| [fits-and-scores](fits-and-scores.md) | Why is a fit a scan of no variants, and why can no analyst choose a score's weights? |
| [versions-of-data](versions-of-data.md) | How does a reader know that two results have one version of the sites' data? |
| [study-report](study-report.md) | What does a study's report hold in memory, replace and leave out? |
| [a-paper-from-the-manual](a-paper-from-the-manual.md) | Can a newcomer carry out a multi-ancestry paper from the manual, and at what cost in holds? |
| [pricing-loans](pricing-loans.md) | What does it cost to lend a chunk to another worker, and when does that pay? |
| [private-folders](private-folders.md) | How are people's data kept from a machine's other users, in existing installations too? |
| [operating](operating.md) | How do keys rotate, and what may the doctor and the metrics touch? |
| [python-package](python-package.md) | Why does the Python package run the program, and how is the wheel built? |
| [phenotype-files](phenotype-files.md) | How are half-copied files, withdrawals and codes such as -9 handled? |
| [residual-ranks](residual-ranks.md) | Whose residuals are ranked, and where? |
| [review-of-formulas-and-ranks](review-of-formulas-and-ranks.md) | What did a second person find in formulas, ranks and the results browser? |
| [site-fill](site-fill.md) | How does a site fill missing dosages with its own mean, and show that mean in no total? |
| [site-crates](site-crates.md) | Where do the worker, the importer and the path for rows end? |
| [exact-codings](exact-codings.md) | How do floats, halved dosages and faint ones get more digits than float64 has? |
| [model-seam](model-seam.md) | Where does one model end and the shared stages begin? |
| [hard-rows](hard-rows.md) | How can a slow or failing variant be kept from holding up other rows and scans? |
| [studies](studies.md) | How does one signature cover many scans and no others, and what does a look-up trust? |
| [proxy](proxy.md) | How does a site behind an HTTP proxy join? |
| [phenotype-dictionary](phenotype-dictionary.md) | How does a site's phenotype file stop being misread? |
| **Secure sums** | |
| [blind-coordinator](blind-coordinator.md) | Why does the coordinator see no total? |
| [mask-recovery](mask-recovery.md) | When a site is lost in mid-round: fresh masks, or shares? |
| [masking-cost](masking-cost.md) | What do masks cost? |
| [attacks-and-fuzzing](attacks-and-fuzzing.md) | Does each defence stop its attack, and what did fuzzing find? |
| [peer-memory](peer-memory.md) | How is the memory that a peer can take bounded? |
| [cryptography-review](cryptography-review.md) | What did an internal reading of the keys, masks and rules find? |
| [shared-pass-review](shared-pass-review.md) | What can a coordinator or a site learn from scan groups and packed words? |
| [bounds-review](bounds-review.md) | Do the bounds and the word widths hold, for a reader who wrote none of them? |
| [fresh-rows](fresh-rows.md) | Does the shared pass publish wrong rows for awkward cohorts and scans? |
| [freeze-time](freeze-time.md) | Why did a freeze take 16 minutes, and what made it quicker? |
| [the-weeks-targets](the-weeks-targets.md) | Which targets for the week are met, what is each one's roofline, and how does cofit compare with REGENIE and plink2? |
| [timing-the-commands](timing-the-commands.md) | Which command beside the week is furthest from its limit? |
| [testing-the-allowances](testing-the-allowances.md) | Does any row miss the bound, and do credible sets hold the causal variant? |
| [first-read-kernel](first-read-kernel.md) | Where does the week's CPU go, after the shared pass? |
| [lone-scans](lone-scans.md) | What limits a lone scan, and a small site's worker? |
| [less-second-reading](less-second-reading.md) | Which rows are read again, and can that work be left out? |
| [later-reads](later-reads.md) | What do second reads and Newton-Raphson cost on hard traits, and what cuts that? |
| [fewer-later-reads](fewer-later-reads.md) | Which tighter bounds spare the largest site a read of everybody? |
| [rounds-and-bytes](rounds-and-bytes.md) | Which of a row's rounds and bytes can go, without opening more? |
| [second-reads](second-reads.md) | What does a second read cost, and a separated row? |
| [earlier-figures](earlier-figures.md) | What did earlier releases measure? |
| [release-history](release-history.md) | What did each release up to e75d93ed change, and which earlier rows may be wrong? |
| [week-benchmark](week-benchmark.md) | How is the week measured, and what did each run give? |
| **Disclosure** | |
| [disclosure](disclosure.md) | How are scans that would single somebody out recognised, and how many are held? |
| [sites-without-cases](sites-without-cases.md) | How can a site without cases count in `N`, when no total may show its own allele count? |
| [rules-for-rows](rules-for-rows.md) | How can rows stop depending on earlier scans, and what then protects a site from subtraction? |
| [admission](admission.md) | How did the first design recognise them? |
| [heterogeneity](heterogeneity.md) | How can effects be compared between sites without showing any site's? |
| [stops-for-unsound-models](stops-for-unsound-models.md) | Which scans stop for their dictionary, their PCs or their lack of site intercepts? |
| [site-pcs](site-pcs.md) | How does a site compute its own PCs, and how do scans of families compare with BOLT-LMM? |
| [cox](cox.md) | How can a scan fit times to an event, with no time leaving a site and at a small multiple of the cost? |
| [polygenic](polygenic.md) | How can a site allow for relatives, and borrow power, without a new kind of total? |
| [held-scans](held-scans.md) | How are many scans checked at once, held, approved and consented to? |
| [planning-cost](planning-cost.md) | Why did planning thirty scans take gigabytes, and what does it take now? |
| [recipes](recipes.md) | Which of the first read's products can a scan do without, and why did a design take so long? |
| [fewer-products](fewer-products.md) | What is left to gain at the largest site, and why are shared PCs dearer? |
| [counts-by-subtraction](counts-by-subtraction.md) | How can thirty scans share the counts of a variant, when each has other people? |
| [finer-planes](finer-planes.md) | Why were rare imputed variants read twice, and what does cutting the planes cost? |
| [first-read-roofline](first-read-roofline.md) | What stands between the first read and its roofline? |
| [each-change-with-avx2](each-change-with-avx2.md) | What did each change to the kernels gain by itself, without VNNI? |
| [leaner-first-read](leaner-first-read.md) | Is there a large gain left in the counts and the first read, and what do the small ones add up to? |
| [absent-samples](absent-samples.md) | Why did the first read cost more for traits that many people lack, and what won that back? |
| [review-of-recipes](review-of-recipes.md) | Do the thinner recipes keep the promises, and where did float64 not? |
| [reduced-scans](reduced-scans.md) | How often can a scan not go on without a lost group, and what does that cost later ones? |
| [small-leaks](small-leaks.md) | Which of the known gaps could be closed simply? |
| [narrower-sums](narrower-sums.md) | What of variants that leave out some of a scan's people? |
| [counting-every-site](counting-every-site.md) | When does a site add nothing to a total, and how is that prevented? |
| [parts-of-variants](parts-of-variants.md) | How are codings and case frequencies computed, and what may they reveal? |
| [review-of-optional-analyses](review-of-optional-analyses.md) | What did a second reader get out of codings, case frequencies and heterogeneity? |
| [review-of-offsets-and-pcs](review-of-offsets-and-pcs.md) | What did a second reader get out of polygenic offsets and site PCs? |
| [weighing-differences](weighing-differences.md) | When do two scans of a trait differ by nearly one site? |
| [sets-of-people](sets-of-people.md) | Which sets of people does a scan open totals over, and where is each judged? |
| [signals](signals.md) | How are independent signals and credible sets found, and what may conditioning reveal? |
| [admission-cost](admission-cost.md) | Where does the time go when a site admits thousands of traits? |
| [subtraction](subtraction.md) | What does one regression on all earlier scans stop, and why does it not yet replace the older rules? |
| [unknown-means-held](unknown-means-held.md) | What does it cost to compare scans by their values, and to hold what cannot be compared? |
| [closing-leaks](closing-leaks.md) | Which leaks of one person's data have a simple rule, and what would the others' rules cost? |
| [review-of-cox](review-of-cox.md) | What did a second reader get out of Cox scans, and which rows were wrong? |
| [review-of-signals](review-of-signals.md) | What did a second reader get out of conditional scans, and where were signals wrong? |
| [model-options](model-options.md) | How do offsets, strata and conditioning avoid new leaks? |
| [weighing-information](weighing-information.md) | How is each site's real part in a row weighed, without opening a total that is nearly its own? |
| [founder-variants](founder-variants.md) | How is a variant withheld when one site has nearly all its alleles, and what does imputation noise hide? |
| **Fitting** | |
| [fit-numerics](fit-numerics.md) | How do normal equations stay within 1e-6 of the pooled fit? |
| [firth](firth.md) | When and how is Firth's penalty applied? |
| [log-f](log-f.md) | Which fit should separated variants get, and how does it stay within a few rounds? |
| [likelihood-ratio](likelihood-ratio.md) | Which test gives calibrated p-values, and what does it cost? |
| [numerics-review](numerics-review.md) | What did new generators, and a reader who wrote none of it, find wrong? |
| [site-covariates](site-covariates.md) | How do covariates get a coefficient at each site, and who is separated? |
| [light-rounds](light-rounds.md) | How can most variants do without full information matrices? |
| [kernels](kernels.md) | Where does a worker's time go? |
| [first-visit](first-visit.md) | How can the scans of a group share one series, and how few bits does it need? |
| [second-visit](second-visit.md) | What do the rows that the first visit leaves cost, and how are sparse variants summed for a group? |
| [byte-kernel](byte-kernel.md) | How does a worker compute that series for 30 scans at once? |
| [sittings](sittings.md) | What can scans, and chunks, share at a worker? |
| [planes](planes.md) | Whose data make the shared pass's planes, and what does a change to them show? |
| [series-bytes](series-bytes.md) | Which rows need a second read or the fallback, and where do a row's bytes go? |
| [workers-fixed-cost](workers-fixed-cost.md) | What does a row cost the smallest site's worker, and what do its designs cost at the start? |
| [worker-bytes](worker-bytes.md) | How precisely must a worker send its sums, and what do its messages cost? |
| [weight-slope](weight-slope.md) | Why does a small site read so many rows again, and what spares or cheapens those reads? |
| [reading-ahead](reading-ahead.md) | What should a worker do while it waits? |
| [worker-pool](worker-pool.md) | How does a site outlast a slow worker, or a coordinator's restart, at little cost? |
| [saved-rounds](saved-rounds.md) | How does a job outlast its epoch, without a mask or a key on any disk? |
| [surviving-tasks](surviving-tasks.md) | How does a site avoid repeating its work when another site restarts? |
| [what-is-opened](what-is-opened.md) | Can two rounds of a row differ by one site's error, and does a study's signature cover only what was shown? |
| [narrow-fields](narrow-fields.md) | How are exact totals found from fields too narrow to hold a site's own number? |
| [many-traits](many-traits.md) | What do a thousand traits, a long history and a repeated model cost? |
| [slots](slots.md) | How many scans run at once? |
| [long-history](long-history.md) | Why does admission slow down after thousands of scans? |
| [look-ups](look-ups.md) | What does a scan of 2,000 variants wait for? |
| [worker-memory](worker-memory.md) | How does a worker stay within its memory without deadlock, and what does its chunk cache gain? |
| [largest-sites-memory](largest-sites-memory.md) | What fills the largest site's workers and gateway, and how many scans could a worker hold? |
| [trade-offs](trade-offs.md) | In whole scans, do lists, layers, float32, light rounds and batches of 512 beat their rivals? |
| **Genotypes** | |
| [store-format](store-format.md) | How are dosages held, without loss, small and quick to decode? |
| [import](import.md) | How are files in any order matched to the list in bounded memory? |
| [allele-matching](allele-matching.md) | Which variant, dosage and person is a record, and who is told of a doubt? |
| [comparing-columns](comparing-columns.md) | How does one site's other unit or coding stop a scan, and what does that open? |
| [doubted-scans](doubted-scans.md) | How are rows that a check has found wrong kept from passing for sound? |
| [site-errors](site-errors.md) | How is one site's error found without showing its data, or blaming its ancestry? |
| [reversed-alleles](reversed-alleles.md) | How do the sites find a variant at which one of them counts the other allele? |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What do the fixes since 0.5.0 cost a week and a paper? |
| [memory-of-freezes](memory-of-freezes.md) | How does a new freeze avoid opening a variant with and without one site? |
| [learning-the-vote](learning-the-vote.md) | How does a site of any ancestry learn what the other sites' votes are worth? |
| [slices-of-people](slices-of-people.md) | How is a fault in one batch found, even after the batches were merged? |
| [earlier-stores](earlier-stores.md) | What may a scan read of a store that an earlier release imported? |
| [input-contract](input-contract.md) | Should the importer infer what a genotype file means, or should the site declare it? |
| [anchored-lists](anchored-lists.md) | How does an import know the genome without a FASTA file? |
| [real-files-trial](real-files-trial.md) | Does the input contract hold on what real tools write? |
| [misread-inputs](misread-inputs.md) | Which genotype files did earlier releases misread? |
| **Results** | |
| [absent-variants](absent-variants.md) | Where is a variant that a sequenced file lacks homozygous REF? |
| [gene-tests](gene-tests.md) | How can rare variants be tested by gene, when most of them may not be published? |
| [strata](strata.md) | How are interactions tested, and outside cohorts added, without a new kernel? |
| [meta-of-rare-traits](meta-of-rare-traits.md) | How are penalised fits and score tests of a rare trait combined without false positives? |
| [ledger-tables](ledger-tables.md) | How is a variant published only once, even by a paused writer? |
| [ledger-failover](ledger-failover.md) | How does nothing acknowledged get lost in a failover? |
| [ledger damage](ledger-damage.md) | How is a damaged or rolled-back ledger found, repaired or given up? |
| [closing-audit-files](closing-audit-files.md) | How can an operator archive the audit log at any time? |
| [returning-sites](returning-sites.md) | Which files does a site use when it joins a reduced scan? |
| [witnesses](witnesses.md) | Who notices a ledger that has gone back in time? |
| [ledger-elections](ledger-elections.md) | Who could lead the replicated ledger of 0.2.0? |
| [replication-rules](replication-rules.md) | How do terms, long logs and changes of sites work, and what did the model find? |
| [copying-the-log](copying-the-log.md) | How does the coordinator copy its log, and whom does it believe? |
| [keepers](keepers.md) | Which sites keep a scan's rows, and what does that cost? |
| [ledger-growth](ledger-growth.md) | What may grow with the ledger, and what does a start, a takeover or a backup cost? |
| [growth-targets](growth-targets.md) | Which targets for 250 sites, 50 million variants, 5 million people and 2,500 traits are met? |
| [retirement](retirement.md) | How do a complete scan's rows leave the keepers for archives, and come back, without ever being lost? |
| [standby-decisions](standby-decisions.md) | How does a standby gateway learn what its site has decided? |
| [standby-gateway](standby-gateway.md) | How does a second gateway take over, without a site ever counting twice? |
| [long-lists](long-lists.md) | What do thousands of scans cost the page, and 50 million variants a look-up and `scan loci`? |
| [refilling-the-database](refilling-the-database.md) | How does a coordinator's database heal, and what replaced the code that served damaged copies? |
| [review-of-caches](review-of-caches.md) | Do reading ahead, stored null fits, merged rounds and hundreds of scans keep the promises? |
| [promises-under-change](promises-under-change.md) | Do the promises hold while nodes fail and the data and members change? |
| [outside-check-of-the-ledger](outside-check-of-the-ledger.md) | Does the ledger that the sites keep survive lost disks, as seen from outside? |
| [the charter's history](charter-history.md) | Who may amend the charter, and how do results outlive its members? |
| [export-memory](export-memory.md) | How do an export and a gateway fit 50 million variants in 2 GB? |
| [exports](exports.md) | How are nine million rows exported, verified and plotted? |
| [formats](formats.md) | How do signed records outlive the release that wrote them? |
| [standalone-exports](standalone-exports.md) | What must an export carry to verify alone, and which digits does it show? |
| [web-page](web-page.md) | How does a browser follow nine million rows, and who gets in? |
| [results-browser](results-browser.md) | How does a scan open at once, and how are all scans searched? |
| **Imputation** | |
| [imputation-split](imputation-split.md) | Who computes what, when neither side may see the other's haplotypes? |
| [panel-clustering](panel-clustering.md) | How are the panel's haplotypes pooled? |
| [array-checks](array-checks.md) | How are the faults of an array found, without alarming a site of distant ancestry? |
| [arrays-by-declaration](arrays-by-declaration.md) | Which rules match arrays and panels? |
| [coverage-checks](coverage-checks.md) | Does every file, batch and class of variants add what it should? |
| [imputation-results](imputation-results.md) | How accurate is it, and what can be learnt about the panel? |
| **Measuring** | |
| [baseline](baseline.md) | What did the first complete version cost? |
| [cost-of-fixes](cost-of-fixes.md) | What do the fixes since 0.3.0 cost the week? |
| [recorded-load](recorded-load.md) | Do the promises hold under a load with faults? |
| [week-rehearsals](week-rehearsals.md) | What limits a week of 30 scans on separate machines? |
| [the-whole-week](the-whole-week.md) | What limits the week at full size, and how wide should the window be? |
| [the-hard-week](the-hard-week.md) | Where does a week of hard traits spend its time, and why were its workers slower than the replay? |
| [where-the-time-goes](where-the-time-goes.md) | How far is the week from the hardware's limit, and what do the machines do meanwhile? |
| [earlier-scale](earlier-scale.md) | What did releases 0.1.0 and 0.2.0 do on separate machines? |
| [oracle](oracle.md) | How is a fit checked to 1e-6 by code that shares nothing with it? |
| [synthetic-cohorts](synthetic-cohorts.md) | How are realistic cohorts drawn at full size? |
| [simulation-runs](simulation-runs.md) | What did the long runs of the simulation find? |
| [promise-checks](promise-checks.md) | What did the checks of the promises find before 0.3.0? |
| [fault-runs](fault-runs.md) | What did the first long runs under faults find? |
| [fuzzing-runs](fuzzing-runs.md) | How long has each target been fuzzed? |
| [mutation-testing](mutation-testing.md) | Which bugs would the tests miss? |
| [many-scans](many-scans.md) | Why did a gateway grow with every scan? |
| **The manual and the release** | |
| [the-manual](the-manual.md) | How did the manual stop being riddles, and what keeps its examples true? |
| [release-checks](release-checks.md) | Does the manual of 0.4.0 still work, and what does the changelog of 0.5.0 owe its readers? |

## Old words

Entries written up to release 0.1.0 use names that the code has since replaced.

| old | new |
|---|---|
| crates `study`, `cohort`, `analyst` | `core`, `phenotypes`, `client` |
| crew, foreman, hand | worker pool, scheduler, worker |
| errand, lot, order | task, task group, request to a worker |
| company | coalescer, which sends several scans' tasks on a chunk together |
| sitting, reel | fused run of several scans over one chunk, shared decoder |
| shelf | chunk cache (in a worker), scan cache (in the web server) |
| keeper | store importer (at a site), SQLite's helper process (in the ledger). Since 0.3.0 it means a site that stores a scan's rows |
| mend | repair |
| outlet, brief | audited sender, job context |
| book, desk | ledger view, request handler |
| notary, vouch, gone back in time | witness tracker, confirm, rolled back |
| switchboard, conversation | site connections, exchange |
| pass, sweep, hard variants | batch scheduler, batch runner, deferred variants |
| stays out, away | declines, does not respond |
| seat, scribe | site index, record sender |
| ticket | the id of a context, an epoch or a job |
| open (a total), pad, lasting secret | unmask, group mask, long-term secret |
| light rounds, approach, probe | profile-likelihood rounds, profile fit, derivatives at a point |
| full rounds, climb, `--plain` | Newton-Raphson rounds, Newton-Raphson fit, `--full-newton` |
| survey, series, direction | statistics at the null fit, Taylor expansion at the null fit, residualised genotype |
| shape: pull, tilt, bend, tail | derivatives: covariate score, cross information, its slope, Taylor remainder |
| stages rough, exact, plain | approximate, bounded, exact |
| gate | minimum-carrier filter |
| layer, peel, grid | bitmap, pack, quantisation |
| census, seal | variant eligibility, genotype fingerprint |
| rule 1, rule 2, rule 3 | sample-difference rule, dominance rule, multi-scan rule |
| veil, fragile, bare | cover group, unsafe alone, reveal by differencing |
| twin, repeat, gaps | same-sample scan, rerun on fewer groups, missing calls |
| blur; wave, companions | multiplicative noise; exclusion round, cover exclusions |
| `archive`, `absent_sites`, `custody`, `[arrays]` | the settings `history_dir`, `skip_witnesses`, `release_log`, `[imputation]` |
