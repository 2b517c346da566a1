# Bugs

Each page says who found a bug, how it showed, what caused it, how it was fixed and which test shows it. Bugs with one cause share a
page. [The known issues](../../docs/known-issues.md) give the open ones in order of harm, with what to do meanwhile.
That list and this one are generated from the pages, by [a script](../../docs/build/known_issues.py) that also gives an open bug's form.

<!-- docs/build/known_issues.py generates the rest. -->

## Open

- [A paper's scans need several rounds of approvals](a-paper-needs-several-rounds.md)
- [A phenotype file that is briefly away changes a scan's last digits](absent-file-changes-digits.md)
- [Some allowances of the error bound are measured and not proved](allowances-are-measured.md)
- [An amendment's cost grows with all earlier editions](amendments-send-whole-charter.md)
- [A scan of a trait's cases shows the allele count of a site with another case rate](cases-show-site-of-another-rate.md)
- [Some rows get `NO_CONVERGENCE` although float64 can give them](cautious-no-convergence.md)
- [A changed pool shows one person's trait](changed-pool-shows-person.md)
- [The rules on conditioning ignore earlier lists](conditioning-rules-ignore-earlier-lists.md)
- [Copies at some sites hide a column from the subtraction check](copies-hide-the-nearest-column.md)
- [A worker that is cut off keeps a withdrawn person's columns](cut-off-worker-keeps-columns.md)
- [Some deployments are misjudged](deployments-misread.md)
- [The carriers by whom two scans differ can all be at one site](difference-carried-at-one-site.md)
- [Dishonest or faulty parties are outside the protocol](dishonest-parties.md)
- [The vote on alleles misses many reversals in the array of a distant ancestry](distant-array-keeps-reversals.md)
- [Each model gets new noise in the test of one site's difference](dominance-noise-drawn-again.md)
- [A dominated row that is withheld is the difference of two published ones](dominated-row-by-subtraction.md)
- [A mask shows its only double carrier](double-carrier-of-a-mask.md)
- [A dry run admits a scan that is then refused](dry-run-admits-refused-scan.md)
- [An earlier release's ledger with a damaged entry is not served](earlier-ledger-with-damaged-entry.md)
- [A sound Cox scan can be held](early-leavers-hold-cox-scan.md)
- [A single gateway with empty disks accepts half-copied files](empty-disks-accept-half-copied-files.md)
- [Exact results reveal counts, membership and withdrawals](exact-results-reveal.md)
- [Some faults leave no trace in a file](faults-without-trace.md)
- [Two scans can still differ in a few people at variants that others lack](few-people-with-calls.md)
- [A worker's work on the site's files reserves no memory](file-work-reserves-no-memory.md)
- [A site's own fill can show its allele frequency](fill-shows-sites-frequency.md)
- [A failed check counts only against one trait, and only until any of its values changes](finding-covers-one-unchanged-trait.md)
- [Four scans leave one person at the sites that carry a variant](four-scans-leave-one-carrier.md)
- [Retiring scans does not free a full disk](full-disk-is-a-dead-end.md)
- [Everyone less each privacy group can be one person](groups-leave-one-person.md)
- [People of another ancestry hide nobody](hidden-by-other-ancestry.md)
- [The history keeps every covariate again for each set of people](history-repeats-covariates.md)
- [Imputed HLA markers stop a sound freeze](hla-markers-stop-the-freeze.md)
- [An import and an online verification need memory for every variant](import-and-verify-memory.md)
- [An import's memory and time are multiplied by its files](import-grows-with-files.md)
- [After a lost or revoked key, a second rotation can misjudge the key in between](key-between-rotations-misjudged.md)
- [A site that comes to lack a variant shows its only carrier](lacking-site-shows-carrier.md)
- [LDSC finds no rows in a quantitative trait's TSV](ldsc-drops-quantitative-rows.md)
- [The approval of a level in one fit covers any trait](level-approval-covers-any-trait.md)
- [A registered covariate's level can differ between two scans at only one site](level-differs-at-one-site.md)
- [Two scans could differ in one person of a covariate's level](level-differs-in-one-person.md)
- [Three fits can leave one person of a registered covariate's level](level-left-by-three-fits.md)
- [The comparison of levels holds ordinary scans](levels-hold-ordinary-scans.md)
- [A list of answers has a sound column with three decimals refused](list-of-answers-doubts-column.md)
- [The ledger's log can take a site past its quota](log-exceeds-quota.md)
- [Long look-ups and long lists of variants fail](long-lists-never-finish.md)
- [Rows that nobody has any more cannot be given up](lost-rows-cannot-be-given-up.md)
- [While a shard is unreadable, a new scan gets no rows](lost-shard-stops-new-scans.md)
- [Some memory counts against no peer's limit](memory-beyond-one-peer.md)
- [`meta` is inflated by a file of hits only, and by an effective N under `OBS_CT`](meta-inflated-by-two-kinds-of-file.md)
- [The new checks of `meta` refused sound files, and dropped harmful alleles](meta-refuses-or-drops-sound-rows.md)
- [A copied file blocks freezes at a site whose earlier store lacks another](new-date-blocks-freezes.md)
- [A new freeze forgot which variants had been open without the groups' rules](new-freeze-forgets-groups.md)
- [A new panel is missed if the array is briefly away](new-panel-missed.md)
- [New weights under a score's name inherit its approval](new-weights-inherit-approval.md)
- [Polygenic offsets and Cox's times can make two scans differ in a few people](offsets-and-times-not-checked.md)
- [Copies of old keys stay in a folder that the node cannot change](old-key-copies-stay.md)
- [One party's word was taken in three places](one-partys-word.md)
- [A site keeps the survey of only one variant list](one-survey-is-kept.md)
- [One variant can keep a scan running for minutes](one-variant-takes-minutes.md)
- [Two strata could differ by one carrier among cases, or by one site's term of heterogeneity](options-in-overlapping-strata.md)
- [Several coordinators serve nothing while too few sites count](outage-blocks-complete-scans.md)
- [Two scans show an outlier among the people by whom they differ](outlier-in-difference.md)
- [A sound variant that was once outvoted stays missing](outvoted-sound-variant-stays-missing.md)
- [The week's scans may no longer return overnight on the same machines](overnight-not-measured-again.md)
- [An exact total shows a part that only one site has](part-of-total-from-one-site.md)
- [People who are at two sites count twice](people-at-two-sites.md)
- [A power cut breaks the audit log for good](power-cut-breaks-audit-log.md)
- [A primary that was away during a rebuild kept a withdrawn person's values](primary-keeps-withdrawn-values.md)
- [A queued scan gave up over hung work that it did not need](queued-scan-gives-up-untried.md)
- [A sound ranked trait is outvoted where it falls with age](ranked-trait-of-old-cohort-is-outvoted.md)
- [A reader stays on a branch of the charter that the sites have left](reader-stays-on-abandoned-branch.md)
- [A rebuild gives up what a site's disk and files have both lost](rebuild-gives-up-lost-values.md)
- [No report can be replaced during a long refill](refill-refuses-overwrites.md)
- [A sequenced file gives a zero at some places that it lost](removed-variant-is-zero.md)
- [A replaced coordinator serves an analyst who was revoked since](replaced-coordinator-serves-revoked-analyst.md)
- [A restart without the genotype files deletes rebuilt chunks](restart-deletes-rebuilt-chunks.md)
- [After most nodes restart, one lost site blocks all results](restart-needs-every-site.md)
- [Restarts of other sites stop all null fits if one site is large](restarts-stall-null-fits.md)
- [Root follows some links that another user has planted](root-follows-planted-links.md)
- [Two rounds of a rare variant's fit can differ by one site's approximation error](rounds-differ-by-one-sites-error.md)
- [A run of refused variants stops a scan](run-of-refusals-stops-scan.md)
- [`--same-people` misses zeros under a logarithm](same-people-misses-zeros.md)
- [A score shows a withheld variant, or one genotype of a variant](score-shows-withheld-variant.md)
- [A study can need a second approval](second-approval.md)
- [A scan of a rare trait with a site covariate can be held](separation-holds-scan.md)
- [Some scans cost more CPU with the shared pass](shared-pass-costs-more.md)
- [A coordinator that has lost its database reads the whole log](slow-takeover.md)
- [Sound commands fail or mislead](sound-commands-fail.md)
- [Age and its square cost a band of ages half of its rows](square-of-age-withholds-rows.md)
- [A standby gateway cannot have a lost shard read from the files](standby-cannot-cover-lost-shard.md)
- [A standby gateway can keep its site from imputing](standby-locks-the-store.md)
- [After an accepted loss, a standby coordinator stops following](standby-stops-following.md)
- [A worker's stock can take the room that a repair of the ledger's copy needs](stock-blocks-repair.md)
- [A large study's traffic grows faster than its scans](studies-cost-more-than-their-scans.md)
- [Some studies and reports do not go on after an outage](studies-do-not-go-on.md)
- [A submission can hang if a primary gateway dies as the coordinator starts](submit-hangs-when-primary-dies-at-start.md)
- [An unreadable watermark beside an unpublished tail stops the coordinator](tail-without-watermark.md)
- [Three tests failed once on an overloaded machine](tests-failed-once-under-load.md)
- [Some tests check less than they seem to](tests-that-check-too-little.md)
- [A separator of thousands is a decimal mark if the file has no fractions](thousands-without-other-evidence.md)
- [The null fit's total weight can give each site's number of cases](total-weight-shows-cases.md)
- [Two conditioned rows can show one person's genotype at the conditioning variant](two-conditioned-rows.md)
- [A coordinator that withholds the last freeze can obtain a site's sums at its reversed variants](withheld-freeze-shows-reversed-part.md)

## Limits

- [With three or four sites, one can solve for the others](few-sites-solve.md)
- [R's brglm2 can end at another maximum than a Firth row](firth-differs-from-long-steps.md)
- [Scans with a site that left under 0.1.0 do not export at first](former-sites-scans-need-old-charter.md)
- [The ledger and half of the sites can go back together](half-of-sites-rolled-back.md)
- [The history of scans can be lost](history-can-be-lost.md)
- [The panel's model leaks some haplotypes](panel-model-leaks.md)
- [Readers cannot follow some changes of the charter](readers-need-new-charter.md)
- [A reduced scan's `COLLINEAR` and `NO_CONVERGENCE` rows are final](reduced-rows-stay-final.md)
- [A scan without a group shows that group's sum](rerun-shows-group.md)
- [Some scans cannot finish, and some variants get no estimate](scans-without-estimate.md)
- [A sound panel loses its mirrored indels under a list with a few turned SNPs](sound-panel-loses-mirrors.md)
- [A coordinator on a former copy of the ledger shows its position to emptied sites](stale-coordinator-shows-old-position.md)
- [A verdict answers a question about the person at the edge of a filter](verdict-answers-filter.md)
- [A restored site forgets a withdrawal of which the ledger has no usable copy](withdrawal-lost-with-disk.md)

## Fixed

- [A night-only site's days add up, and end a scan](absences-add-up-within-a-plan.md)
- [`doctor` releases removed sites that have the only copies](absent-keepers-released.md)
- [An absent site hides a keeper's lost archive](absent-site-hides-lost-archive.md)
- [A resumed scan pooled one group's old data with another group's new data](absent-site-joins-with-new-data.md)
- [Two scans can differ by the one absent site that has a variant](absent-sites-hold-variant.md)
- [Accepting a loss made a damaged hash permanent](accepted-loss-seals-damage.md)
- [One submission can fill every gateway](admission-fills-gateway.md)
- [A site that recomputes its sets of people loses those of conditional scans](admission-forgets-conditional-scans.md)
- [An admission of many covariates spent its time waking threads](admission-wakes-threads-for-nothing.md)
- [Admissions waited for the PCs of a rebuild or of a study's dry run](admissions-wait-for-site-pcs.md)
- [Analysts did not keep later editions of the charter](analysts-forget-later-editions.md)
- [An analyst's position has no effect once its signer's key is revoked](analysts-position-of-revoked-key.md)
- [A list made without `--ref` can have every deletion as an insertion](anchor-keeps-reversed-deletions.md)
- [Annotations that miss a site's records turn carriers into non-carriers](annotations-that-miss-give-zeros.md)
- [Commands called true answers altered after a site's key rotation](answers-verified-with-old-charter.md)
- [The approval of a fit covers any conditioning variant or score](approval-covers-conditioning-variants.md)
- [The approval of a look-up released the whole genome](approval-covers-other-variants.md)
- [An approval of the pair check covered pairs that no hold had named](approval-covers-unlisted-pairs.md)
- [An approval lifted checks that its hold had not named](approval-lifts-unnamed-check.md)
- [An approved scan was held again when its null fit left people out](approval-lost-by-separation.md)
- [An approval can be missing from audit logs](approval-missing-from-audit.md)
- [A confirmed approval was missing from its scan's status](approval-not-recorded.md)
- [An approval outlived the data that it was given for](approval-outlives-data.md)
- [An approver's reason could change what the approval lifted](approval-reason-changes-scope.md)
- [An approval released scans of other people](approval-releases-other-people.md)
- [Lists of approved variants filled the history](approved-variants-flood-history.md)
- [An archive that refuses `chmod` cannot be used](archive-needs-chmod.md)
- [A retired scan's file at a standby gateway is neither counted nor read](archive-only-at-standby.md)
- [Typed calls at a marker without ALT are replaced](array-no-alt-calls-lost.md)
- [An array that was replaced during imputation gave a mixed store](array-replaced-while-imputing.md)
- [A warning in one file's header costs the other files their X](array-warning-costs-other-files-x.md)
- [An allele of an atomized record is subtracted twice](atomized-allele-subtracted-twice.md)
- [`audit check` rejects a log that was archived before a restart](audit-chain-restarts.md)
- [`audit check` accepts added lines](audit-check-accepts-added-lines.md)
- [`audit check` rejects a true log after the clock was set back](audit-check-after-clock-step.md)
- [`audit check` can reject a true log after a full disk](audit-check-after-full-disk.md)
- [`audit check` passes a log that has lost its newest lines](audit-check-misses-cut.md)
- [A power cut can lose the last second of the audit log](audit-log-lost-in-power-cut.md)
- [A backup has a retired scan's rows, and does not give them back](backup-cannot-give-back-retired-rows.md)
- [After a failover, a backup lacks its retired rows](backup-drops-retired-rows.md)
- [Backups drop the note of a rollback](backup-drops-rollback-note.md)
- [A backup can fail for a while after a failover](backup-fails-after-failover.md)
- [A backup fails during a retirement](backup-fails-during-retirement.md)
- [A sector that failed during one backup left that backup damaged](backup-keeps-failed-read.md)
- [A backup calls a starting leader's database a standby's](backup-meets-passing-mark.md)
- [The backup of a leader that is cut off passes without the newer results](backup-of-cut-off-leader.md)
- [A backup fails if root has filled the ledger's disk](backup-on-disk-filled-by-root.md)
- [A backup of a damaged ledger gave up the only good copy of some rows](backup-sets-aside-only-copy.md)
- [A damaged list of variants stops every backup](backup-stops-at-damaged-list.md)
- [A backup during a partition can take an entry that was never acknowledged](backup-takes-unacknowledged-entry.md)
- [`ledger backup` to a URL writes a local folder](backup-to-url-writes-folder.md)
- [A coordinator with a bad link to one site keeps its scans](bad-link-keeps-scan.md)
- [One bad page, or a read error that passes, drops a site's whole database](bad-page-drops-all-rows.md)
- [One unreadable page costs a whole scan and the backup](bad-page-fails-many-entries.md)
- [A bad sector stopped commands for as long as the ledger grew](bad-sector-in-growing-ledger.md)
- [A batch of people can add nothing unnoticed](batch-coverage-unchecked.md)
- [A batch whose FID is a plate loses its people](batch-fid-drops-people.md)
- [One triploid call or an empty record drops a batch's dosages](batch-records-dropped-uncounted.md)
- [A true batch was taken for a code, and two neighbouring codes for values](batch-taken-for-code.md)
- [A BCF whose GP or HDS is text gives hard calls](bcf-text-probabilities-skipped.md)
- [Another spelling hides a step of bcftools](bcftools-spelling-hides-step.md)
- [Some amendments of an old copy were not repeated](branch-changes-not-repeated.md)
- [A primary gateway without its files displaced a working standby](broken-primary-displaces-standby.md)
- [A busy site counted as failing its checks](busy-site-fails-checks.md)
- [A busy site confirms writes to files that were cut or overwritten under it](busy-site-misses-overwritten-files.md)
- [`--by` scans another level than it was given](by-reads-levels-as-numbers.md)
- [Calls that plink2 made from stale dosages are used](calls-from-stale-dosages.md)
- [Two links could overwrite a site's note of a cancel](cancel-note-overwritten.md)
- [A confirmed cancel or resume was undone](cancel-or-resume-undone.md)
- [On a full disk, a cancel could return before its status showed it](cancel-returns-before-publication.md)
- [A cancel under a new key never reached the sites](cancel-under-new-key-lost.md)
- [The carrier filter's total can show one site's number of carriers](carrier-total-shows-one-site.md)
- [A Cox scan and a few logistic ones showed the case who is alone at risk](case-alone-at-risk.md)
- [The frequencies in cases and controls are filled from people without weight](case-freq-fills-from-weightless.md)
- [`--case-freq` showed the few people who had calls at one site](case-freq-shows-few-called.md)
- [Scans of most of a trait's cases show the allele count of a site without any](cases-show-site-without-cases.md)
- [Some sets of people that have changed are not compared with all others](changed-sets-not-all-compared.md)
- [`ledger check` passed a damaged index of PostgreSQL](check-passes-damaged-index.md)
- [`ledger check` passed some ledgers that lack their end](check-passes-older-ledger.md)
- [`ledger check` passes on a rolled-back PostgreSQL whose disk is full](check-passes-on-full-postgres.md)
- [Background checks may never reach a large copy's end](checks-restart-from-the-beginning.md)
- [Python could not connect while most sites were away](clients-mishandled-unconfirmed-states.md)
- [A clock that went back hid the notes of the charter](clock-hides-charter-note.md)
- [A code among the true values of a second file fills a missing value](code-among-values-in-second-file.md)
- [A code in one file took the place of the other file's missing value](code-fills-missing-value.md)
- [A code for missing values can leave out people who are not separated](coded-people-left-out.md)
- [Separated people with a code for missing values stayed in `N`](coded-people-stay-in-n.md)
- [A column's name was taken for an expression](column-named-like-expression.md)
- [One site's column has another unit, origin or coding](columns-differ-between-sites.md)
- [Participants' values stay on a site's disk](columns-kept-after-scan.md)
- [Results are combined without proof that they belong together](combined-on-requests-alone.md)
- [A command hung if its caller had locked the charter's folder](command-hangs-in-locked-folder.md)
- [A common word for an unknown sex hid halved males](common-unknown-sex-hides-males.md)
- [A completion that `scan wait` confirmed can be rolled back with no alarm](completion-not-remembered.md)
- [Compressing today's audit file lost its last lines](compression-loses-audit-lines.md)
- [An X that is joined to imputed autosomes has its men halved](concat-halves-men.md)
- [A conditioned row can be nearly one site's own](conditioned-row-is-one-sites.md)
- [Conditioning in a stratum and in everyone showed three carriers' genotypes](conditioning-in-two-strata.md)
- [`--condition` accepts a variant that one site dominates](conditioning-on-withheld-variant.md)
- [One consent as root blocked every rebuild](consent-as-root-blocks-rebuilds.md)
- [An approval of one variant released the whole genome](consent-covers-other-variants.md)
- [`history consent` says that nothing waits, after a rebuild has asked for it](consent-says-nothing-waits.md)
- [After a rebuild, a consented scan of women can hold the repeat of men](consented-stratum-holds-other.md)
- [A PGEN, VCF or BGEN that was made from a BED had mirrored indels exchanged](converted-bed-exchanges-mirrors.md)
- [A PGEN or VCF that was made from a BED lost or misread an indel](converted-bed-taken-to-state-ref.md)
- [A coordinator's wrong clock fails scans for good](coordinator-clock-fails-scans.md)
- [The coordinator's `doctor` passes while most sites are on another branch](coordinator-doctor-misses-branch.md)
- [A coordinator exits if the replicated ledger has no primary within a minute of its start](coordinator-exits-without-primary.md)
- [A coordinator served a rollback that had been noted on a full disk](coordinator-ignores-pending-note.md)
- [A coordinator kept a renamed site's link under its former name](coordinator-keeps-former-name.md)
- [A coordinator went back to its retired key at every start](coordinator-returns-to-retired-key.md)
- [The coordinator's operator could revive a cancelled scan](coordinator-revives-cancelled-scan.md)
- [A copied access control list shut a file's former owner out](copied-acl-shuts-owner-out.md)
- [The advice to copy a charter to every coordinator erased a revocation](copied-charter-erases-revocation.md)
- [A second ALT gets the first one's dosages in a file without calls](copied-dosages-without-calls.md)
- [Every user of a site's machine can read cofit's copies of the records](copies-readable-by-all.md)
- [A scan's copy of the dictionary is not the dictionary](copy-misreads-dictionary.md)
- [A site went on declining a scan after its clock was set right](corrected-clock-still-declines.md)
- [Insertions that plink2 corrected end the doubt about those that it did not](corrected-insertions-end-doubt.md)
- [Correcting a mistaken rotation cut the site off](corrected-rotation-cuts-site-off.md)
- [Covariates that nearly determine a trait left it to one person](covariates-leave-one-person.md)
- [An extreme covariate failed a Cox scan, or left it without estimates](cox-extreme-values.md)
- [A sound Cox scan was held for its cumulative hazards](cox-held-for-hazard.md)
- [Cox null fits with many site levels exceeded a gateway's memory](cox-null-fits-exceed-memory.md)
- [A Cox scan's report calls hazard ratios odds ratios](cox-report-says-odds-ratio.md)
- [A Cox scan left out a site where all had the event, and failed for a separated event](cox-used-logistic-people.md)
- [A Cox variant that reverses a covariate with a huge value could lack its estimate](cox-variant-reverses-extreme.md)
- [A crash in the first `initdb` leaves the replicated ledger without a primary](crash-while-founding-ledger.md)
- [A credible set hides its gaps, or names two variants](credible-set-misleads.md)
- [The custodian refused a renamed site](custodian-refuses-renamed-site.md)
- [The custodian served a retired or revoked key](custodian-serves-retired-key.md)
- [A file that lacks some `REFUSED` rows verifies against the ledger](cut-refused-rows-verify.md)
- [A cut that leaves the last value its old length is missed](cut-value-of-the-old-length.md)
- [A running coordinator whose write-ahead log was cut never heals](cut-wal-stops-coordinator.md)
- [Damage at the end of the embedded ledger's log loses its last commits](damage-at-end-of-log.md)
- [A damaged scan fails `verify` and downloads of other scans](damage-blocks-other-scans.md)
- [A revoked analyst could export rows while the ledger was damaged](damage-hides-revocation.md)
- [Damage where an analyst last read rows is taken for a rollback](damage-taken-for-rollback.md)
- [A damaged acceptance of a loss is called a rollback](damaged-acceptance-called-rollback.md)
- [A damaged backup can hide a revocation](damaged-backup-hides-revocation.md)
- [One bit emptied a backup that still checked as sound](damaged-backup-passes-check.md)
- [A damaged claim publishes a variant twice](damaged-claim-publishes-twice.md)
- [A damaged count empties an export](damaged-count-empties-export.md)
- [A damaged edition of the charter still admitted a revoked key in two ways](damaged-edition-admits-revoked-key.md)
- [A damaged event could cancel a withdrawal or a revocation](damaged-event-cancels-withdrawal.md)
- [A damaged event hides a finished scan](damaged-event-hides-scan.md)
- [One flipped bit refused every polygenic scan](damaged-first-choice.md)
- [A damaged first edition of an amended charter stopped every export](damaged-first-edition-stops-exports.md)
- [Damage to one row or page of a site's copy could count as a lost disk](damaged-head-counts-as-lost-disk.md)
- [A site declines every scan if its only copy of a history record is damaged](damaged-history-record.md)
- [PostgreSQL left out an event whose kind was damaged](damaged-kind-hides-event.md)
- [A damaged write-ahead log drops later commits, and a backup passes](damaged-log-drops-commits.md)
- [Recovering a damaged log drops the note of a rollback](damaged-log-drops-note.md)
- [A damaged hash in the newest entries stops the whole ledger](damaged-newest-entry-stops-ledger.md)
- [A damaged page on the primary keeps an emptied member from returning](damaged-page-blocks-copy.md)
- [A flipped bit in the record of listed people stopped every scan](damaged-record-of-listed-people.md)
- [Damage to a backup's retired rows passes for a deletion](damaged-retired-rows-pass-for-deleted.md)
- [A standby's damaged database was not refilled before it took over](damaged-standby-waits.md)
- [Some damage to a database's own structures stops more than it has hit](damaged-structures-stop-reads.md)
- [One bit stopped a PostgreSQL ledger with the encoding SQL_ASCII](damaged-text-stops-postgres.md)
- [A damaged version kept a database from healing](damaged-version-is-refused.md)
- [A damaged record of withdrawals stopped a site, although the ledger had a copy](damaged-withdrawal-record-stays.md)
- [`local up` removed a site whose folder was a dangling link](dangling-link-removes-site.md)
- [A keeper whose disk has died is never replaced while its gateway runs](dead-keeper-never-replaced.md)
- [Levels are compared with the last if the first has nobody](deciles-change-reference.md)
- [`0,5` and `0.5` become two levels](decimal-comma-makes-two-levels.md)
- [A declared label such as null is missing](declared-label-taken-for-missing.md)
- [Declaring an unknown sex holds the scan that asked for it](declared-sex-holds-scan.md)
- [A declining site's timeout stood still while the pass waited for admissions](decline-uncounted-while-pass-waits.md)
- [Each scan that a site declined delayed every sound scan by a second](declined-scans-delay-sound-ones.md)
- [A public deposit has the approver's name and reason](deposit-names-approver.md)
- [A deposit names the wrong sex](deposit-names-wrong-sex.md)
- [A miswritten dictionary is ignored without a word](dictionary-bounds-ignored.md)
- [Men who are diploid beside haploid ones are read as women](diploid-men-read-as-women.md)
- [A scan that had lost its slot blamed a site that was back](displaced-scan-blames-sound-site.md)
- [An approval of the distance check outlived its data](distance-approval-outlives-data.md)
- [`doctor` wrongly said that a gateway and its workers hold different genotypes](doctor-compares-an-old-report.md)
- [An analyst's `doctor` failed after a coordinator's key was rotated](doctor-fails-analyst-after-rotation.md)
- [The doctor fails a working site that has removed its array](doctor-fails-removed-array.md)
- [A coordinator's `doctor` hangs while the ledger's primary has a hung disk](doctor-hangs-with-primary.md)
- [`doctor` passes PostgreSQL's settings when it cannot read them](doctor-ignores-unread-settings.md)
- [`doctor` checks settings that the running node has not read](doctor-misses-edited-settings.md)
- [`doctor` calls a store sound that its gateway cannot repair](doctor-misses-known-damage.md)
- [`doctor` passes a node that cannot work](doctor-passes-dead-node.md)
- [`doctor` passed a node whose files root had put back](doctor-passes-files-of-another-user.md)
- [A worker's doctor passed although the worker could not reach the standby gateway](doctor-passes-unreachable-standby.md)
- [`doctor` advised a promotion that loses published rows](doctor-says-promote.md)
- [Some documents contradict each other](documents-contradict.md)
- [A group that one site dominates can go unnoticed](dominated-group-unnoticed.md)
- [A `.` in an `--extract` file selected every variant without an ID](dot-extracts-nameless-variants.md)
- [`local down` kills another process, or reports running nodes as stopped](down-trusts-locks.md)
- [`ledger.sh down` succeeded with a wrong `--dir`](down-with-wrong-folder.md)
- [The drafts of `site check` can go round in a circle](drafts-go-round.md)
- [A dry run of several traits admitted what the same command then held](dry-run-of-several-traits.md)
- [Two lines for one person dropped that person](duplicate-person-with-other-fid.md)
- [Of two probes that disagree, the first is used](duplicate-probes-first-wins.md)
- [An earlier accepted loss voided a later history](earlier-acceptance-voids-later-history.md)
- [Approvals of the distance check that 0.2.0 recorded outlive their data](earlier-distance-approvals.md)
- [Scans that an earlier release held are not checked again](earlier-holds-not-checked-again.md)
- [A logistic scan that 0.2.0 planned went on from an unchecked null fit](earlier-logistic-plan-goes-on.md)
- [A look-up that ran before an approved scan can be widened to the genome](earlier-look-up-widens.md)
- [A scan went on with the wrong people after an upgrade](earlier-plan-keeps-wrong-people.md)
- [An unfinished scan of the build 46b0dc8 goes on without the rule for offsets](earlier-plan-lacks-offset-rule.md)
- [A reduced scan of an earlier build blames a site that edited nothing](earlier-reduced-scan-blames-site.md)
- [A reduced scan on the wrong people completed after an upgrade](earlier-reduced-scan-completes.md)
- [An old copy of the charter undid a rule if 0.3.0 had written both files](earlier-releases-copy-undoes-rule.md)
- [The request key of an earlier release's scan accepts options that select more on a new freeze](earlier-request-key-accepts-wider-options.md)
- [An earlier store's X is published although its males are known to be halved](earlier-store-keeps-halved-males.md)
- [A store of 0.2.0 whose files are gone was scanned without a notice](earlier-store-scanned-unnoticed.md)
- [A site whose first message is a disk error still counts as a keeper](early-disk-error-keeps-copies.md)
- [A site's endorsement of a move was lost if the site accepted first](early-endorsement-of-move-dropped.md)
- [One refusal of a key made a later rotation switch too early](early-refusal-spoils-rotation.md)
- [An edit of a site's offsets stops a scan that then has to be reduced](edited-offsets-stop-rerun.md)
- [An emptied audit log passes its check after a restart](emptied-audit-log.md)
- [A gateway with an emptied `state_dir` trusted a coordinator's retired key](emptied-gateway-trusts-retired-key.md)
- [An emptied `recode.txt` is obeyed](emptied-recode-file.md)
- [Emptying `state_dir` expires a held scan](emptied-state-expires-scan.md)
- [An empty cell makes a phenotype the sex](empty-cell-shifts-sex.md)
- [Row names and one empty column shift a table](empty-column-shifts-table.md)
- [An empty DS from plink2's BCF becomes 0 in bcftools](empty-ds-becomes-zero.md)
- [A file without rows verified, and the web server sent such files](empty-file-verifies.md)
- [Copying `ledger.sqlite` back could delete its log](empty-ledger-file-deletes-log.md)
- [Python's `region=[]` scans every variant](empty-region-scans-everything.md)
- [A start on empty disks forks the ledger against a complete backup](empty-start-forks-the-ledger.md)
- [A proxy or an etcd variable in the shell kept a member of the ledger from returning](environment-stops-member.md)
- [Values that a site had erased stayed in its history](erased-values-stay.md)
- [A scan waits for the erased values of somebody who has withdrawn](erased-withdrawal-stalls-scan.md)
- [Terminal escapes in a model rewrote the approver's listing](escapes-rewrite-listing.md)
- [Every plan of a scan of X waited for the site's workers](every-plan-needs-workers.md)
- [`exclude.txt` is ignored at a site that imputes](exclude-ignored-when-imputing.md)
- [A new `exclude` was ignored once the genotype files were gone](exclude-ignored-without-files.md)
- [A nameless variant in an `exclude` table cost the site all of X](exclude-table-drops-x.md)
- [An excluded marker still decides its neighbours' dosages](excluded-marker-still-imputes.md)
- [A sequenced site's missing variant shows a carrier](exclusion-shows-carrier.md)
- [An exome makes up calls outside its targets](exome-fills-whole-genome.md)
- [An export's files were replaced one by one](export-files-replaced-one-by-one.md)
- [The first fix for exports missed links, and could hang](export-guard-gaps.md)
- [A GWAS-SSF export's name of an MT variant matches nothing](export-name-of-mt-unknown.md)
- [An export reads the whole ledger](export-reads-whole-ledger.md)
- [An export with fewer rows replaced the last copy of the others](export-replaces-last-copy.md)
- [Another scan's export replaced the last copy of rows that no keeper has](export-replaces-rows-that-no-keeper-has.md)
- [An export through a symbolic link kept the old index and sidecar](export-through-link.md)
- [The summary corrupted an export to standard output](export-to-standard-output.md)
- [An extreme covariate value could end a logistic fit too early](extreme-value-hides-maximum.md)
- [Rows that a check has found wrong still export as sound](failed-check-leaves-rows-sound.md)
- [`ledger check` calls the remains of failed commits damage](failed-commits-called-damage.md)
- [The remains of failed commits were recovered as a damaged entry](failed-commits-recovered.md)
- [A passing read error was called damage to the ledger](failed-read-called-damage.md)
- [A passing read error on offsets failed a scan for good](failed-read-of-offsets-ends-scan.md)
- [A recall that finds no archive has begun all the same](failed-recall-cannot-be-undone.md)
- [One failed step blocks `--stepwise` for every locus](failed-step-blocks-stepwise.md)
- [Shuffled phase, or an unphased X, is used for imputation](false-phase-unnoticed.md)
- [A file with a false REF gives an indel's dosages to its mirror](false-ref-exchanges-mirrors.md)
- [A header in a `.fam` shifts everyone's genotypes](fam-header-shifts-people.md)
- [A family cohort's withdrawal list stopped its site](family-numbers-put-list-in-doubt.md)
- [The withdrawal `0 IID` also withdraws ids that end in `_0`](family-zero-withdraws-others.md)
- [An acceptance from a fast clock stopped the ledger](fast-clock-stops-ledger.md)
- [Some wrong values that plink2 writes into a BCF are still used](faulty-bcf-of-plink2.md)
- [Females' uncertain dosages on MT are halved](females-halved-on-mt.md)
- [A file of females loses X](females-taken-for-halved-males.md)
- [Up to 1% of the haploid people can stay halved](few-halved-people-pass.md)
- [A few A/T and C/G SNPs on the other strand are used](few-palindromic-snps-flipped.md)
- [Under `standard`, some differences of scans still isolate a few people](few-people-in-other-differences.md)
- [A site's FIDs change without a new freeze](fids-change-without-freeze.md)
- [A file that is cut in its last value is used](file-cut-in-last-value.md)
- [A filter could leave out a group that one site dominates](filter-leaves-dominated-group.md)
- [A filter can name a person](filter-names-person.md)
- [A filter may omit a few people](filter-omits-few-people.md)
- [A cut last value was used in the first file that a site read](first-file-cut-in-last-value.md)
- [`--rint-residuals` ranks rounding errors, and drops a covariate at one site](first-stage-ranks-rounding.md)
- [A Firth row had an estimate although the reference fit climbs to another](firth-depends-on-step-length.md)
- [Firth's fit could end at another maximum](firth-other-maximum.md)
- [Firth's fit of a faint proxy of the sites' own columns was off by up to 1.4e-5](firth-proxy-of-own-columns.md)
- [A scan could fail as "cannot be fitted accurately" although a fit exists](fit-called-inaccurate.md)
- [A fit hides that a site lacks most of its score](fit-hides-missing-part-of-score.md)
- [A fit of ranked residuals gives every term no effect](fit-of-residuals-is-null.md)
- [A fit refuses its own request key after a freeze](fit-refuses-its-own-key.md)
- [Three fixes to shared positions harmed sound files](fixes-to-indels-harmed-sound-files.md)
- [A flat penalised likelihood magnified the rounding in Firth's fit](flat-firth-magnifies-rounding.md)
- [One flipped bit in a note of the charter stopped every coordinator](flipped-charter-note-stops-ledger.md)
- [A flipped bit in a site's note of a cancel stopped that scan for good](flipped-note-blocks-resume.md)
- [`LOG10P` missed its bound after a second read in float32](float32-loss-had-no-slack.md)
- [The first visit did not count float32's error in terms that cancel](float32-terms-that-cancel.md)
- [Float32 rounded an outlier's weight to zero](float32-weight-of-an-outlier.md)
- [`bcftools +fixref` hides a stretch of the other strand](forced-ref-hides-flips.md)
- [One disk fault silently undid a confirmed `withdrawals forget`](forget-lost-with-one-file.md)
- [A takeover undid a decision to forget an entry from before the pairing](forget-of-older-entry-is-undone.md)
- [A forgotten `skip_witnesses` ended the unfinished scans at a restart](forgotten-skip-ends-scans.md)
- [A scan on a former group is not recognised under another trait's name](former-group-under-another-name.md)
- [The test of a former leader's unpublished end has a race](former-leader-test-race.md)
- [A coordinator beside a replaced primary gave stale answers](former-primary-answers.md)
- [A coordinator that was cut off with a former primary denied published scans](former-primary-denies-scans.md)
- [After a site leaves, a repeated scan gives its own sums](former-site-exposed.md)
- [After a site leaves, scans of its group are held for good](former-site-holds-group.md)
- [The replicated ledger is never founded if the founder's disk is lost before the first copy](founders-disk-lost.md)
- [A freeze misses the new files of a stopped worker](freeze-misses-stopped-worker.md)
- [A freeze can be published without one of its documents](freeze-outlives-its-document.md)
- [A freeze takes the old store's description while the workers reopen a new one](freeze-outruns-reopening-workers.md)
- [A freeze pins old or mixed genotypes after a site's files change](freeze-pins-old-or-mixed-genotypes.md)
- [A freeze compares no strands if no node names the list](freeze-skips-strands.md)
- [A freeze of nine million variants took sixteen minutes](freeze-takes-sixteen-minutes.md)
- [A freeze with false parts made its scans unreadable](freeze-with-false-parts.md)
- [A freeze skipped the comparison of strands if no site could read the variant list](freeze-without-list-skips-strands.md)
- [A frozen coordinator blocks the others of an embedded ledger](frozen-coordinator-blocks-others.md)
- [A full disk at an upgrade leaves a site declining scans](full-disk-at-upgrade-blocks-site.md)
- [A site's full disk is named for only a few seconds](full-disk-called-unreachable.md)
- [A scan was refused for a full disk, but was recorded and ran](full-disk-refuses-recorded-scan.md)
- [`doctor` went on calling a coordinator's disk full](full-disk-reported-after-it-is-freed.md)
- [After a full disk, the audit log can lose its end unnoticed](full-disk-unprotects-audit-log.md)
- [A coordinator on a full disk could show the sites a commit that was not durable](full-ledger-read-unsynchronised.md)
- [A standby with a full disk took the lead and kept it](full-standby-keeps-lead.md)
- [A lost stretch of a sequenced batch becomes REF](gap-filled-with-reference.md)
- [A merge or an array hides a lost stretch](gap-hidden-by-merge-or-array.md)
- [Garbage in the log's first sector loses every commit in the log](garbage-in-first-sector-of-log.md)
- [A small batch of genomes failed the test `annotations`](genomes-fail-annotations.md)
- [Giving up a history of the ledger dropped its withdrawals](given-up-history-drops-withdrawal.md)
- [Going back to 0.4.0 breaks the audit log for good](going-back-forks-audit-log.md)
- [A group's withheld frequency was the difference of two published ones](group-frequency-by-subtraction.md)
- [All sites less two groups can be one site](groups-leave-one-site.md)
- [A gzipped `.bim` reverses `ref`](gzipped-bim-reverses-ref.md)
- [A half-submitted study is stuck after a freeze](half-submitted-study-stuck.md)
- [Close proxies were wrong beside a halved conditioning variant](halved-condition-centred-wrongly.md)
- [`--x-males 0/1` showed the only person who had calls at one site](halved-fill-shows-person.md)
- [Males' dosages on X can be halved once a file's calls are overwritten or removed](halved-males-after-calls-are-lost.md)
- [Halved males were imputed from an array that has the major allele first](halved-males-in-major-first-array.md)
- [Halved males are missed where the major allele is first](halved-males-major-first.md)
- [Halved males are missed on a few variants](halved-males-on-few-variants.md)
- [Halved males on X are published](halved-males-published.md)
- [Halved males on a few variants are missed at a site that records no sex](halved-males-without-sex.md)
- [A site's hang during another coordinator's admission goes unseen](hang-in-other-admission.md)
- [A haploid DS beside ./. can get the wrong scale](haploid-ds-beside-double-dot.md)
- [Haploid dosages are halved or doubled after bcftools has changed the calls](haploid-scale-after-bcftools.md)
- [A ledger whose head was moved back by damage passed for a whole one](head-moved-back.md)
- [The header of an `exclude` file left out all of X](header-x-excluded-chromosome.md)
- [One held step costs a trait all its signals](held-step-drops-all-signals.md)
- [A changed stratum that is held lets the same stratum of another trait pass](held-stratum-excuses-another.md)
- [A hold on `rint(PC1)` advises `rint()`](hold-advises-ranks-again.md)
- [A hold hides that a site's ids match nobody](hold-hides-unmatched-ids.md)
- [An approval can cover a difference of one person that its hold did not mark](hold-misses-few-people.md)
- [Two holds gave advice that did not apply](holds-with-wrong-advice.md)
- [The largest `--site-timeout` crashes the coordinator](huge-timeout-crashes-coordinator.md)
- [A site's weight beyond the integers' range could be worked out](huge-weight-shows-itself.md)
- [A deletion that hangs on a site's archive can end after a recall](hung-archive-deletes-after-recall.md)
- [A hung gateway was not charged, or another site was lost in its place](hung-gateway-outlasts-restarts.md)
- [A coordinator whose ledger reads hang keeps its scans for two minutes](hung-reader-keeps-lease.md)
- [An id that R wrote as `1e+05` drops its person](id-in-scientific-notation.md)
- [Damage to an idle store or database lay unnoticed](idle-damage-lies-unnoticed.md)
- [Damage at a running site is never noticed, and then costs its whole log](idle-site-loses-log.md)
- [An idle standby kept the values of somebody whom it never saw on the list](idle-standby-misses-withdrawal.md)
- [An import at an upgrade withheld every pool](import-at-upgrade-withholds-pools.md)
- [An import took a failed read for something that is absent](import-ignores-failed-read.md)
- [A gateway whose import fails or waits does not serve the ledger](import-keeps-gateway-from-ledger.md)
- [An import kept the old store after several failed calls of `stat`](import-keeps-store-after-failed-stats.md)
- [`cofit import` reports success and leaves a store without its data](import-leaves-damaged-store.md)
- [Warnings of an import get lost](import-warnings-lost.md)
- [An imputed file erased an exome's carriers](imputation-erases-exomes-carriers.md)
- [Imputation misreads indels of a panel or an array that has the major allele first](imputation-misreads-major-indels.md)
- [A site that imputes on another build adds nothing](imputing-on-another-build.md)
- [A site that imputes is told to run `cofit import`, which fails there](imputing-site-cannot-import.md)
- [Some incomplete ledgers still passed for whole ones](incomplete-ledgers-called-sound.md)
- [A file of indels alone has mirrored indels exchanged](indel-file-mirrored.md)
- [A site can lose all its indels](indels-lost-unnoticed.md)
- [A damaged index made a refilled keeper skip a batch](index-hides-batch-from-keeper.md)
- [An interrupted backup could later set witnessed entries aside](interrupted-backup-sets-aside-witnessed.md)
- [An interrupted repair left an empty ledger that checked as sound](interrupted-repair-says-sound.md)
- [Repeating an interrupted `scan submit` can run the scan twice](interrupted-submit-runs-twice.md)
- [A job of several batches was rejected, or ended its scan early](jobs-of-several-batches.md)
- [A job never finished while sites kept restarting](jobs-outlast-epochs.md)
- [Joining imputed files loses their warnings](joined-files-lose-warnings.md)
- [A joined table was read under its first header](joined-table-read-under-first-header.md)
- [After a site joined, every trait was held on the other group](joining-site-holds-group-scans.md)
- [A site that joins a reduced scan skips the check of the trait's coding](joining-site-skips-coding-check.md)
- [Sites that have yet to start block results](joining-sites-block-results.md)
- [`accept-loss --keep` could set aside the history that it named](keep-sets-its-history-aside.md)
- [A scan from before the upgrade cannot be reduced if it has the label `NONE`](kept-copy-lacks-declaration.md)
- [A key in use was taken for an abandoned one](key-in-use-taken-for-abandoned.md)
- [A key that was installed while its node was stopped was used at once](key-installed-while-stopped.md)
- [A kill just after a damaged database is set aside forgets where it ended](kill-forgets-lost-end.md)
- [A label that nobody has changed the model unnoticed](label-matches-nobody.md)
- [`--males` with the females' label halves the women](label-of-males-names-females.md)
- [The labels 2019.1 and 2019.10 become one level](labels-merged-as-numbers.md)
- [A non-answer was taken for a sex, and -1 never was](labels-of-sex-misjudged.md)
- [A large, sound ledger on a slow PostgreSQL server could fail to load](large-ledger-fails-to-load.md)
- [A site could not read its own files of over 256 MB](large-own-files-read-as-damaged.md)
- [Traits in large units lost estimates that float64 can give](large-units-lose-estimates.md)
- [The largest site passes the rules on 90%](largest-site-passes-share-rules.md)
- [The last digit of the fill for missing dosages moved huge estimates](last-digit-of-the-fill.md)
- [Everyone less two strata left a difference that the last scan's sites could not see](last-stratum-lacks-the-site.md)
- [One late answer a minute keeps a primary whose disk hangs](late-answer-keeps-hung-primary.md)
- [After an upgrade, a shard that joins late supplies dosages that were misread](late-shard-supplies-misread-dosages.md)
- [A scan group's leader can single out one site of another scan](leader-singles-out-site.md)
- [After a site left or was renamed, every new trait was held](leaving-site-holds-every-scan.md)
- [A sound embedded ledger that was stopped at 1 GiB did not start again](ledger-at-one-gibibyte-refused.md)
- [No replica streamed from a host that also had an IPv6 address](ledger-dual-stack-hosts.md)
- [The replicated ledger elected a replica that lacked commits](ledger-elects-lagging-replica.md)
- [Four faults of the following standby and of bundles, found by reading](ledger-faults-found-by-reading.md)
- [A member that began on an empty disk can look empty again for a moment](ledger-first-run-forgets-log.md)
- [A former primary went on committing](ledger-former-primary-commits.md)
- [The replicated ledger did not come back after a power cut](ledger-member-does-not-start.md)
- [A member with the tag `nofailover` blocked every election](ledger-nofailover-blocks-election.md)
- [Old disks outvoted the member that had every commit](ledger-old-disks-outvote.md)
- [A ledger on a network file system was not refused, and a quota was no full disk](ledger-on-network-storage.md)
- [No member takes over from a primary whose disk hangs](ledger-primary-disk-hangs.md)
- [A replica stayed out of the quorum for good](ledger-probation-never-ends.md)
- [`patronictl reinit` deleted a member's log before there was a copy](ledger-reinit-deletes-log.md)
- [A replica never streamed again](ledger-replica-never-streams.md)
- [A member that could not read its disk voted as empty](ledger-unreadable-disk-counts-as-empty.md)
- [Upgrading one member left the primary without a synchronous replica](ledger-upgrade-ends-replication.md)
- [A ledger with one copy does not survive the loss of its disk](ledger-with-one-copy.md)
- [An indel that was said to be left out was filled with zeros](left-out-indel-filled.md)
- [Picard's liftover leaves dosages that count the other allele](liftover-leaves-dosages.md)
- [The variant list dropped a whole file's variants](list-drops-a-file.md)
- [One site's file of XY renamed all of X](list-names-x-as-xy.md)
- [The list of scans outgrew its message, and commands then failed for good](list-of-scans-outgrows-its-message.md)
- [A SNP in both orders became two rows](list-splits-swapped-snp.md)
- [A SNP that a hand-written list has in both orders gives two rows](list-with-both-orders.md)
- [A test failed by chance while it listed processes](listing-processes-failed-by-chance.md)
- [`--traits` and `--extract` failed on a pipe](lists-from-a-pipe.md)
- [Three kinds of variant list were misread after the fix for quotes](lists-of-names-misread.md)
- [A copy of a local cluster writes to the original](local-copy-writes-original.md)
- [`local up` ignores genes that are added later](local-ignores-later-genes.md)
- [`local up` ignores a replaced panel](local-ignores-new-panel.md)
- [`local up` cannot remove a site once another has deleted its imported files](local-removal-needs-all-files.md)
- [A local site that returns or is renamed forgets its withdrawals](local-site-forgets-withdrawals.md)
- [`cofit local up` had two dead ends](local-up-dead-ends.md)
- [`local up` hangs after the folder of a refused site is removed](local-up-hangs-after-removal.md)
- [`local up` goes on with old sample ids if another input is absent](local-up-ignores-corrected-ids.md)
- [`local up --ledger URL` is ignored for an existing cluster](local-up-ignores-ledger.md)
- [`cofit local up` kept a freeze that had not compared the strands](local-up-keeps-unchecked-freeze.md)
- [`local up` reported success on old genotypes](local-up-misses-new-genotypes.md)
- [`local up` failed after an upgrade if a site had removed its genotype files](local-up-needs-removed-files.md)
- [`local up` overwrites the only charter](local-up-overwrites-charter.md)
- [A log names a person with a genotype](log-names-person.md)
- [The logarithm of a score chooses people](log-of-score-chooses-people.md)
- [A gateway's log can quote a participant's value](log-quotes-value.md)
- [A look-up waits for its analyst's long scans](look-up-waits.md)
- [Look-ups slowed a week fivefold if one gateway was short of CPU](look-ups-slow-the-week.md)
- [A look-up leaves out the scans in which a variant has another ID](lookup-drops-renamed-variant.md)
- [Look-ups fail while scans are being retired](lookup-fails-during-retirement.md)
- [`lookup` took MungeSumstats' A1 for the effect allele](lookup-takes-ref-for-a1.md)
- [`lookup` trusted the positions of another build](lookup-trusts-other-build.md)
- [One link that lost packets slowed everybody](lossy-link-slows-everybody.md)
- [A cancel that the ledger has lost strands its scan](lost-cancel-strands-scan.md)
- [A damaged event or an unfinished scan's damaged batch holds up scans](lost-event-stops-scans.md)
- [After a lost history, a sound conditioned scan is held](lost-history-holds-conditioned-scan.md)
- [With three sites, a lost key can hold every later scan](lost-key-holds-every-scan.md)
- [Lost lines go unnoticed after a new import](lost-lines-after-import.md)
- [One scan's lost rows blocked every look-up](lost-rows-block-look-ups.md)
- [Under `standard`, a lost set of people counts as far from every other](lost-set-counts-as-far.md)
- [A store that an idle site has lost fails every freeze](lost-store-blocks-freeze.md)
- [A site that had lost a trait let its multiple pass](lost-trait-counts-nobody.md)
- [Calls that bcftools made up give false hits](made-up-calls.md)
- [A file or panel with the major allele first loses some sound indels](major-first-loses-indels.md)
- [A site loses a sound SNP whose third allele is the major one](major-third-allele-costs-snp.md)
- [`--males sex=1` takes a site's men for women if it writes `M` and `F`](males-under-another-label.md)
- [A keeper counts for batches that it lacks, if its mark is beyond the ledger's head](mark-beyond-head.md)
- [After a flipped bit in its write-ahead log, a keeper can claim batches that it lacks](mark-outlasts-bodies.md)
- [A mask shows one site's product of two allele counts](mask-shows-one-sites-product.md)
- [A scan that 0.5.0 had run with masks could not be read](masks-of-last-release-unreadable.md)
- [A scan with `--masks` never completes after an unrelated withdrawal](masks-stuck-after-changed-planes.md)
- [Workers and gateways exceeded their limits of memory](memory-is-estimated.md)
- [A worker ignores a limit of cgroup version 1, and takes a whole Slurm node's memory as its share](memory-limits-unread.md)
- [A site that was lost for declining never rejoined](mended-site-never-rejoins.md)
- [A merged batch that has only HDS in some records was missing there](merged-batch-loses-hds.md)
- [Males of a merged batch without calls were halved on X](merged-batch-without-calls-halved.md)
- [`meta` gave false positives for a rare trait](meta-inflates-rare-traits.md)
- [PLINK 1.9 could not clump `meta`'s table](meta-lacks-p.md)
- [`meta` misjudges an outside cohort's share of cases](meta-misjudges-share-of-cases.md)
- [`meta` misread a file with both `beta` and `odds_ratio`](meta-mixes-beta-and-ratio.md)
- [`meta` lost two refusals beside a scan of a region](meta-of-region-skips-checks.md)
- [`meta` took the `ADD` rows of an interaction model](meta-takes-interaction-model.md)
- [`meta` combined a file with another scale or opposite signs](meta-takes-other-scale.md)
- [-9 in a categorical covariate drops people with no warning](minus-nine-level-unreported.md)
- [A later history passed for older than an accepted loss](misdated-histories.md)
- [Stores that an earlier release got wrong stayed in use](misread-stores-stay-in-use.md)
- [Missing calls let a conditioned row be one site's](missing-calls-hide-conditioned-row.md)
- [A missing document was not called damage](missing-document-not-called-damage.md)
- [A pool that went from zero to missing counted as unchanged](missing-pool-counts-as-unchanged.md)
- [A mistyped id beside another id, or after a comment, withdrew nobody](mistyped-id-beside-another.md)
- [Readers could not follow after most sites left](most-sites-leave.md)
- [Analysts did not follow the only coordinator to a new address](moved-coordinator-strands-analysts.md)
- [Batches on two scales of Y or MT are not noticed in a file without calls](mt-batches-on-two-scales.md)
- [Sites whose names and keys change together count as new](name-and-key-changed-together.md)
- [A short name was taken for the start of another scan's id](name-taken-for-prefix.md)
- [A trait that a covariate nearly decides could stop its scan](near-separation-blames-site.md)
- [A site that its own covariates nearly separate lost estimates, and could get wrong ones](nearly-separated-site-stalls.md)
- [`-0.0` is another label than `0`](negative-zero-label.md)
- [A new copy of the charter without its comments is taken for an old one](new-copy-without-comments-refused.md)
- [A node creates its private folders open](new-folders-open.md)
- [New ids or a new key released changed pools](new-ids-release-changed-pools.md)
- [A coordinator's new key can lock out the sites that are leaving](new-key-locks-out-leaving-sites.md)
- [Three sites with new keys and new names let a one-person difference through](new-keys-and-names-hide-withdrawal.md)
- [A new variant list opened rows with and without an outvoted site](new-list-redraws-reversed-variants.md)
- [After a new model, a freeze pins the old genotypes](new-model-needs-restart.md)
- [A site that joins takes every earlier scan for one of release 0.4.0](new-site-suspects-earlier-fill.md)
- [A record without ALT is lost where the list has two ALTs](no-alt-lost-at-two-alts.md)
- [A record without ALT is read as a deletion](no-alt-read-as-deletion.md)
- [Most commands do not fail over from a coordinator without a ledger](no-failover-for-list.md)
- [Workers stopped reading ahead once a late scan had wrapped around](no-reads-ahead-after-wrap.md)
- [`ledger check` passed on a rolled-back ledger whose disk was full](no-room-for-note-of-rollback.md)
- [Imputation noise hides a founder variant](noise-hides-founder-variant.md)
- [Haploid people without ALT are taken for diploid](noncarrier-taken-for-diploid.md)
- [The note of a rollback is ignored while the clock is set back](note-ignored-after-clock-set-back.md)
- [The note of a forked charter stopped a coordinator that could have followed the sites](note-of-fork-stops-coordinator.md)
- [Nobody learns that an archive is gone](nothing-watches-archives.md)
- [A notice gives one person's value](notice-gives-value.md)
- [One use of a registered covariate as a number hid its reference level](numeric-use-hides-reference-level.md)
- [An offset that varies at one or two sites shows their own sums](offset-varies-at-one-site.md)
- [`--offsets` leaves out people whose ids are spelled otherwise](offsets-drop-people.md)
- [Offsets come from REGENIE's old folder](offsets-from-old-folder.md)
- [An old database's cancel made a site delete a resumed scan's columns](old-cancel-deletes-columns.md)
- [A conditional scan of an earlier list holds scans after every withdrawal](old-conditional-scan-holds.md)
- [An old consent let a rebuild accept other data](old-consent-accepts-new-data.md)
- [An edited copy of the charter undid a later revocation](old-copy-undoes-revocation.md)
- [An old disk's decision cancelled a later, true withdrawal](old-decision-forgets-later-withdrawal.md)
- [A site on an old disk did not recover its charter](old-disk-cannot-connect.md)
- [A site on an old disk did not take up the editions that it had signed](old-disk-forgets-acceptance.md)
- [A site on an old copy of its disk analyses somebody who has withdrawn](old-disk-forgets-withdrawal.md)
- [An old lease token passes after a restore](old-lease-token-after-restore.md)
- [An old `.sample` gives a new BGEN's people the traits of others](old-sample-file-renames-people.md)
- [A site forgets a lost position when it is given an older one](older-lost-position-overwrites.md)
- [Two ordinary scans gave one control's genotypes](one-controls-genome.md)
- [One call that differs between two batches costs a site the variant](one-discordant-call-costs-variant.md)
- [A/T and C/G SNPs that are flipped in one of a site's files are used](one-file-on-other-strand.md)
- [One halved male costs an imputing site all of X](one-male-costs-array-x.md)
- [Two ordinary scans gave one man's Y chromosome](one-mans-y-chromosome.md)
- [Two scans differed in one person at the variants that only one batch has](one-person-of-a-batch.md)
- [One site may have nearly all the analysed people](one-site-has-the-people.md)
- [One site can supply nearly all of the offsets](one-site-supplies-offsets.md)
- [A trait of 1 and 2 runs as a quantity](one-two-trait-as-quantity.md)
- [One unknown sex costs a site all of its imputed X](one-unknown-sex-costs-imputed-x.md)
- [One wrong call ended the doubt about a third allele](one-wrong-call-keeps-third-allele.md)
- [A scan could fail as "cannot be fitted accurately" if a site's only case has a code for missing values](only-case-has-a-code.md)
- [The only copy of a removed genotype file is still replaced in four ways](only-store-still-replaced.md)
- [With `--polygenic`, options such as `--info` moved `BETA`](options-moved-polygenic-offsets.md)
- [A genome of another ancestry showed its single carriers](other-ancestry-shows-carriers.md)
- [A sequenced file of another build becomes REF](other-build-filled-with-reference.md)
- [One site's other labels, or its extra code, pass the comparison of columns](other-codes-pass.md)
- [A person gets another family's line](other-familys-phenotype.md)
- [A site with another label for women gives wrong rows](other-label-for-one-sex.md)
- [After an outage, a sound site was accused of mismatched people](outage-accuses-sound-site.md)
- [An outage withheld variants for good](outage-withholds-variants.md)
- [A scan of an old freeze waited out its timeout](outdated-scan-waits-for-timeout.md)
- [An outlier was not sought among the people who have calls](outlier-among-called.md)
- [Commands panicked on an output name that is not UTF-8](output-name-not-utf8.md)
- [A command could replace its own input](output-replaces-input.md)
- [After an accepted loss, an export or a report replaced the last copy](output-replaces-last-copy.md)
- [A mistyped `--out` replaces a site's data](output-replaces-own-input.md)
- [`meta` and `lookup` passed over the column of effect alleles](outside-effect-allele-passed-over.md)
- [`meta` and scores kept A/T SNPs of the other strand](outside-palindromes-flipped.md)
- [`meta` and `lookup` ignored a stated REF](outside-ref-ignored.md)
- [An export does not tell which rows lack an outvoted site](outvoted-rows-are-unmarked.md)
- [A variant that the vote withheld was said to be at too few sites](outvoted-variant-names-wrong-rule.md)
- [Overlapping chunks are blamed on people's ids](overlapping-chunks-blame-ids.md)
- [Padding inside quotes makes another label](padded-quoted-labels.md)
- [The web page hides alleles, covers a lead, and makes scans look alike](page-details.md)
- [The web page freezes when a scan's first viewer is revoked](page-follows-first-viewer.md)
- [The web page does not say that a locus was conditioned in other people](page-lacks-caveat-on-people.md)
- [The web page loses a search, hides signals and lists steps as traits](page-loses-its-place.md)
- [The web page does not say which rows a scan has](page-misstates-rows.md)
- [The web page and a study's report omit some results](page-omits-signals.md)
- [A/T and C/G SNPs on the other strand are used](palindromic-snps-flipped.md)
- [A site that imputes counts the panel's third allele with REF](panel-third-allele.md)
- [`verify` accepted a Parquet footer with false encodings](parquet-encodings-unchecked.md)
- [`verify` did not check the statistics in a Parquet page's header](parquet-page-statistics-unchecked.md)
- [A `ledger.sqlite` that is part copied is not recognised](part-copied-ledger-opened.md)
- [A partial repair makes the mended scan worse](partial-repair-breaks-counts.md)
- [A sound scan was refused halfway through its separation](partial-separation-refuses-scan.md)
- [Three tests of a variant's parts ignored the privacy groups](parts-ignore-privacy-groups.md)
- [The documented Patroni settings cannot fail over in the C locale](patroni-settings-cannot-fail-over.md)
- [A pattern skipped a file whose folder the disk failed to describe](pattern-hides-failed-stat.md)
- [The dictionary's line PC* makes PCOS a linear trait](pattern-makes-trait-linear.md)
- [A store shrinks when one file of a pattern is away](pattern-shrinks-store.md)
- [A store shrinks if its settings are named another way](pattern-under-other-spelling.md)
- [The series can lead Firth's null model to another maximum](penalised-null-uses-series.md)
- [A PheWAS shows no notices](phewas-hides-notices.md)
- [A pid file begins with spaces](pid-file-begins-with-spaces.md)
- [A plan published a total of the secure sum as it was](plan-shows-a-total.md)
- [A scan that 0.5.0 had begun went on without the new checks](plans-of-last-release-go-on.md)
- [PLINK's -9 is read as a value where it could be one](plink-code-among-true-values.md)
- [PLINK forces REF without a trace, and flipped A/T and C/G SNPs are used](plink-forces-ref-without-trace.md)
- [plink2's missing category becomes a level](plink-none-is-a-level.md)
- [A polygenic scan made no progress while sites kept restarting](polygenic-plan-starts-over.md)
- [With `--polygenic`, a freeze that corrected one person showed their other genotypes](polygenic-repeat-after-correction.md)
- [The mean of all sites, as a fill, gave false hits](pooled-fill-false-hits.md)
- [Indels that join an anchored list with its pools pass for anchored](pools-lose-anchoring.md)
- [`variants pools` takes frequencies of another build](pools-take-unrelated-frequencies.md)
- [People who were never sequenced count as non-carriers in pools](pools-take-unsequenced-people.md)
- [An analyst's position from another consortium marks a new ledger as rolled back](position-of-another-consortium.md)
- [Genes and searches take positions from one genome build to another](positions-across-builds.md)
- [A client's certificate of version 1 is refused](postgres-client-certificate.md)
- [A damaged PostgreSQL page defeats export, check, backup and repair](postgres-damaged-page.md)
- [A coordinator that restarts while PostgreSQL's disk is full serves nothing](postgres-restart-on-full-disk.md)
- [The ledger's TLS to PostgreSQL trusts what libpq refuses, and refuses what it trusts](postgres-tls-unlike-libpq.md)
- [Three GP values on a record with two ALTs are read as haploid](probabilities-read-as-haploid.md)
- [Another allele was subtracted from a SNP's ALT](probe-subtracted-from-alt.md)
- [One provisional indel costs a file its mirrored indels](provisional-indel-costs-mirrors.md)
- [A proxy replaces a withheld variant that the lead masks](proxy-replaces-masked-variant.md)
- [`--chr PAR1` scanned all of X](pseudoautosomal-name-selects-all-of-x.md)
- [Python's `Study.wait()` succeeds for half a study](python-accepts-half-a-study.md)
- [The Python package misreads four outcomes](python-misreads-outcomes.md)
- [Python reads no result while an event is damaged](python-needs-list-of-scans.md)
- [Python showed a notice only for the first scan of a loop](python-warns-once.md)
- [A lost query hung a polygenic scan](query-replaced-in-queue.md)
- [A queued scan inherits an old loss, and loses a sound site early](queued-scan-inherits-old-loss.md)
- [Scans beyond the running slots wait several timeouts](queued-scans-have-no-timeout.md)
- [PostgreSQL's exceeded quota counted as damage](quota-counts-as-damage.md)
- [An `exclude` list from R excluded nothing](quoted-exclude-list.md)
- [A `.sample` with a quoted header gave its FIDs as IIDs](quoted-sample-header.md)
- [R's `<NA>` becomes a level](r-missing-level-is-a-level.md)
- [A watermark that damage had raised published entries that no site had](raised-watermark-publishes.md)
- [With `--rint-residuals`, a further covariate gave one site's scan](ranked-residuals-give-one-sites-scan.md)
- [With `rint()`, three corrections needed no consent](ranks-hide-few-corrections.md)
- [An error names the site at which one person has a rare label](rare-label-names-site.md)
- [Under `standard`, a rare trait may be analysed at only three or four sites](rare-trait-at-few-sites.md)
- [A coordinator removed an analyst who had been added again](readded-analyst-removed-again.md)
- [A look-up failed between an amendment and the next freeze](reading-needs-present-freeze.md)
- [A rebuild dropped scans of 0.1.0 from the history and reported success](rebuild-drops-earlier-scan.md)
- [A rebuild forgets the people of a scan that it cannot recompute](rebuild-forgets-people.md)
- [After a rebuild, strata that leave one person pass as repeats](rebuild-skips-distance-check.md)
- [The first rebuild takes the present files for those of 0.1.0](rebuild-trusts-present-files.md)
- [A recoding to a listed level gives people another level, or none](recode-ignores-levels.md)
- [A code in another spelling is still ignored](recode-misses-other-spellings.md)
- [A line of `recode.txt` for an unknown column is ignored](recode-unknown-column.md)
- [A cancel that was recorded was reported as rejected](recorded-cancel-called-failed.md)
- [A submission that was rejected on a full disk ran all the same](recorded-request-called-rejected.md)
- [Stale dosages are used although the header records the step](recorded-step-leaves-stale-dosages.md)
- [A reduced scan can show whether one site has a carrier](recount-shows-carrier.md)
- [A rerun's admission gave a lost site a second timeout](reduced-admission-clears-lost-time.md)
- [A scan that was reduced to under half of the sites never ended](reduced-scan-never-ends.md)
- [A reduced scan's metadata gave a sample that no row has](reduced-scan-states-full-size.md)
- [A reduced scan did not say that it was reduced, or why it refused rows](reduction-not-shown.md)
- [A replicated ledger that is made afresh never gets a replica](refounded-ledger-keeps-term.md)
- [After a refresh and a rebuild, no set was compared with the people who had been scanned](refresh-forgets-scanned-people.md)
- [The approval of a refused covariate released it as the trait](refused-covariate-released-as-trait.md)
- [A refused conditioning variant blocked its near copies](refused-variant-blocks-copies.md)
- [A newly registered covariate fails scans](register-fails-scans.md)
- [A registered site covariate can give one site's own scan of it](registered-site-covariate-shows-site.md)
- [The revoked key of a site that had left and rejoined connected again](rejoined-sites-old-key-connects.md)
- [Three remedies for genotype files did not work](remedies-for-x-did-not-work.md)
- [The remedy for the withdrawal `0 IID` did not work](remedy-for-family-zero-undone.md)
- [A removal that waited for rows blocked every freeze and amendment](removal-blocks-freeze.md)
- [Keepers that stay away while they are removed are locked out with the only copies](removal-locks-out-last-keepers.md)
- [The mark of a removal gave sound ledgers a loss, or stopped them](removal-mark-false-loss.md)
- [Replacing a coordinator hides a rollback](removed-coordinator-hides-rollback.md)
- [A removed coordinator went on taking scans](removed-coordinator-takes-scans.md)
- [A site that is removed takes its position with it](removed-site-takes-position.md)
- [A running gateway kept its name after the charter had changed it](renamed-gateway-keeps-its-name.md)
- [A rename ended a gateway whose program had been replaced](renamed-gateway-loses-its-program.md)
- [A renamed local site whose samples had changed forgot its withdrawals](renamed-local-site-with-other-samples.md)
- [A renamed site or coordinator never finished a key rotation](renamed-member-never-rotates.md)
- [A restored site with a new name analysed somebody who had withdrawn](renamed-site-forgets-withdrawal.md)
- [Renaming a site made its earlier results unreadable](renamed-site-hides-results.md)
- [Renamed sites forget their history of scans](renamed-sites-forget-history.md)
- [Renewing a study's report emptied its signals](renewed-report-loses-signals.md)
- [A repair damaged a sound entry for good](repair-breaks-repeated-key.md)
- [`repair` does not mend one flipped bit in rows](repair-leaves-flipped-bit-in-rows.md)
- [The check and repair of a site's copy missed three kinds of damage](repair-of-copy-misses-damage.md)
- [A site's repair put replaced entries in the place of sound ones](repair-revives-replaced-entries.md)
- [A repair undoes a `withdrawals forget` from the time of the damage](repair-undoes-forget.md)
- [A repair of the newest hash was taken for a rollback](repaired-hash-called-rollback.md)
- [A repeat of an earlier release's scan did not note its dominated group](repeat-keeps-old-group-counts.md)
- [A repeated approval was confirmed before it was published](repeated-approval-unpublished.md)
- [Repeated rounds hid a hung site after another site's restart](repeated-rounds-hide-hang.md)
- [A charter's only coordinator denied its replacement's scans](replaced-coordinator-denies-scans.md)
- [A replaced coordinator that wakes ends its successor's scans](replaced-coordinator-ends-scans.md)
- [After an outage, a replaced coordinator never heard of a revocation](replaced-coordinator-listened-to-itself.md)
- [A replaced coordinator showed a finished scan as waiting](replaced-coordinator-shows-old-state.md)
- [A revocation through a link, or as root, had no effect](replaced-file-loses-link-and-owner.md)
- [A key that had been replaced still approved scans](replaced-key-approves.md)
- [`recode.txt` loses replacements to quotes, dashes and single precision](replacement-lost-to-typography.md)
- [`recode.txt` ignored lists, ranges and other quotes](replacement-misses-cells.md)
- [Keeping links and owners locked nodes out, and gave records away](replacing-files-locked-nodes-out.md)
- [The report named another allele than the lead's](report-cuts-alleles.md)
- [An output replaced a report or a table that was the last copy of its rows](report-replaces-last-copy.md)
- [A study's report seeks signals among other variants](report-searches-other-variants.md)
- [One request key was accepted for two traits at once](request-key-accepted-for-two-traits.md)
- [A request key gave a scan of something else](request-key-gives-another-scan.md)
- [The key `KEY/TRAIT` hid the scan of `KEY`](request-key-hidden.md)
- [A request key accepted options that select more only on a new freeze](request-key-ignores-added-variants.md)
- [Simultaneous submissions of one key, alone and in a list, ran a trait twice](request-key-race-runs-trait-twice.md)
- [A request key gave a Firth scan to a command for the default model](request-key-returns-firth-scan.md)
- [Stored requests can fill a coordinator's memory](requests-fill-coordinator.md)
- [A reduced rerun blames the carrier filter for a dominated variant](rerun-blames-carrier-filter.md)
- [One scan held linear and logistic rows](rerun-changes-model.md)
- [One scan held rows of two versions of a site's data](rerun-reads-edited-data.md)
- [A rerun scanned other variants, or kept the old build's X](rerun-scans-other-variants.md)
- [A restart after a second unfinished rotation stopped scans](restart-after-second-rotation.md)
- [A gateway that restarted during its key's rotation stopped scans](restart-during-rotation.md)
- [A restart ends sign-in links](restart-ends-links.md)
- [A restarted coordinator forgot how long its scans had been queued](restart-forgets-queue-time.md)
- [A coordinator cannot restart if root has filled the ledger's disk](restart-on-disk-filled-by-root.md)
- [A coordinator that restarts on a full disk serves nothing](restart-on-full-disk.md)
- [A restart replaces a site's only store of genotypes](restart-replaces-the-only-store.md)
- [Sites that keep restarting can delay a scan's start more than its test allows](restarts-delay-admission-by-chance.md)
- [Restarts of sites make a freeze fail](restarts-fail-freeze.md)
- [A site that restarts often is lost instead of one that hangs](restarts-hide-hung-site.md)
- [`ledger restore` over a damaged ledger leaves the damage](restore-leaves-damage.md)
- [A restore over a lost PostgreSQL page left a scan unreadable](restore-leaves-stale-index.md)
- [`ledger restore` stops at the first damaged entry](restore-stops-at-damage.md)
- [A restored copy published a damaged batch's variants again](restored-batch-published-twice.md)
- [A restored coordinator waits for a site that has left](restored-coordinator-awaits-removed-site.md)
- [A coordinator that went back to the middle of a rotation kept its retired key](restored-coordinator-keeps-retired-key.md)
- [A restored coordinator refused sites that had rotated their keys](restored-coordinator-refuses-sites.md)
- [A complete scan exported short from the restored copy of a damaged ledger](restored-damage-exports-part.md)
- [A resume was ignored while a site's `history_dir` was full](resume-on-full-disk.md)
- [A cancelled and resumed scan skips the genome-wide checks](resume-skips-checks.md)
- [A resume under a new key was declined with a remedy that did not work](resume-under-new-key-declined.md)
- [A cancelled scan that is resumed after an edit waits for its site timeout](resumed-after-edit-waits.md)
- [A replaced key could work for longer than it should](retired-keys-linger.md)
- [Retiring a fit accuses the coordinator](retiring-a-fit.md)
- [A retry on another kind of processor shows one site's rounding errors](retry-on-other-processor.md)
- [A returning disk could still cancel a withdrawal that it had forgotten](returning-disk-cancels-withdrawal.md)
- [A returning site's proof of a loss is overwritten](returning-witness-overwritten.md)
- [One start under a retyped charter sets every site's log aside](retyped-charter-sets-logs-aside.md)
- [A BCF with males' probabilities reversed is used](reversed-haploid-probabilities.md)
- [An indel that PLINK 1 reversed supplies its mirror image](reversed-indel-feeds-its-mirror.md)
- [A revocation does not reach the other coordinators while the amended one cannot write to the ledger](revocation-misses-other-coordinator.md)
- [A revocation on an old copy of the charter was ignored](revocation-on-another-branch.md)
- [Revoking an approver brought back a cancel that they had undone](revocation-revives-cancel.md)
- [Revoking a lost key brought a mistaken key back](revocation-revives-mistaken-key.md)
- [Revoking a key revived the one before it](revocation-revives-retired-key.md)
- [A revoked approver's approval counted once another lifted a later hold](revoked-approval-carried-on.md)
- [Revoking an approver stranded the scans that they had approved](revoked-approver-strands-scan.md)
- [A revoked key can read for a moment after `charter revoke` returns](revoked-key-reads-briefly.md)
- [No row is served after a stolen coordinator key is revoked](revoked-position-remembered.md)
- [A revoked certificate of PostgreSQL is accepted](revoked-postgres-certificate.md)
- [`--pheno 'rint(y)'` with `--offsets` fails](rint-with-offsets-fails.md)
- [A starting coordinator ignores the note of a rollback](rollback-note-ignored-at-start.md)
- [The note of a rollback can outlive its acceptance](rollback-note-outlives-acceptance.md)
- [A rolled-back embedded ledger was served while its disk was full](rollback-served-on-full-disk.md)
- [An import by root left the new chunks to root](root-import-keeps-chunks.md)
- [An analyst who rotates their key is locked out](rotated-analyst-locked-out.md)
- [An array site that had rotated its key never recovered from an emptied disk](rotated-array-site-never-imputes.md)
- [A rotated key still worked at a site from which its replacement was withheld](rotation-can-be-withheld.md)
- [A rotation on an old copy of the charter was ignored if the member had rotated since](rotation-on-old-copy-ignored.md)
- [Readers could not follow keys that were rotated while gateways were stopped](rotation-while-stopped-strands-readers.md)
- [Scans that ran together filled missing dosages with a rounded mean](rounded-mean-in-scan-groups.md)
- [Rounded numbers enter arithmetic](rounded-numbers-enter-arithmetic.md)
- [Rounding errors split labels and small differences, and are fitted as a covariate](rounding-errors-become-data.md)
- [Rounding split equal times, ranks and bounds](rounding-split-ties.md)
- [A row can be nearly one site's own where the other large sites lack the variant](row-dominated-where-sites-lack-variant.md)
- [A site's weight ignored Cox events, and who has calls](row-weights-miss-events.md)
- [Rows were published after a confirmed cancel](rows-after-cancel.md)
- [A trait needed only five cases, and a row only three](rows-of-few-cases.md)
- [Rows that only standby gateways have kept are out of reach](rows-only-on-standbys.md)
- [`NA=0` leaves empty cells missing](rule-for-na-skips-empty-cells.md)
- [A reordered `.sample` passes](sample-file-reordered.md)
- [A declared scale is ignored near the ends of X](scale-ignored-near-ends-of-x.md)
- [A scan moves between two coordinators for ever](scan-moves-for-ever.md)
- [Scans go on with an earlier freeze after the strand has failed](scans-after-failed-freeze.md)
- [A small `peer_memory_mb` or a saturated link restarts scans for ever](scans-restart-for-ever.md)
- [A score's fit gave rows that are withheld as `few_people`](score-skips-few-people.md)
- [A public score with a repeated variant could not be registered](score-with-repeated-variant.md)
- [The web page's search found the mirrored indel](search-finds-mirrored-indel.md)
- [The search for signals gives up at strong loci, and after a withdrawal](search-gives-up.md)
- [The page's search of all scans passes off partial and reduced scans as whole](search-hides-gaps.md)
- [The page's search showed only the first variant of an ID or a position](search-hides-second-allele.md)
- [The search keeps a variant that only tags two others](search-keeps-a-tag.md)
- [No search for signals could follow a scan with offsets and masks](search-refused-after-masks.md)
- [`--stepwise` breaks ties by chance, and its probabilities are approximate](search-trusts-approximate-rows.md)
- [A search uses steps that failed a check](search-uses-doubted-steps.md)
- [A sound scan with two coded covariates was refused](second-coded-covariate-refuses-scan.md)
- [A second coordinator serves nothing on a full embedded ledger](second-coordinator-on-full-disk.md)
- [`covariates.csv` beside `covariates.tsv` is ignored](second-covariate-file-ignored.md)
- [A site that declined twice was not asked again while the rerun stood still](second-decline-awaits-an-advance.md)
- [A second header with another order exchanges traits](second-header-exchanges-columns.md)
- [A newer backup was set aside once old disks had begun a second history](second-history-outranks-backup.md)
- [Moving the audit files twice destroyed lines](second-move-overwrites-audit-file.md)
- [A second probe on the other strand is subtracted as a third allele](second-probe-spoils-snp.md)
- [A second record in one file does not fill the first one's missing calls](second-record-calls-lost.md)
- [A region of a panel can be released twice](second-release-of-region.md)
- [A coordinator's second rotation within 200 ms locked every site out](second-rotation-before-endorsement.md)
- [A separated level stays in N at a site without cases](separated-level-stays-in-n.md)
- [The null fit missed separation](separation-missed.md)
- [A scan fails if its separation needs a site covariate's code](separation-needs-coded-covariate.md)
- [A set of people that was approved in a score's fit counted as having no variants](set-approved-for-score.md)
- [A credible set drops a variant that does not converge](set-drops-unconverged-variant.md)
- [A credible set silently lacks a withheld causal variant](set-lacks-withheld-variant.md)
- [Credible sets undercover at strong quantitative loci](sets-undercover-at-strong-loci.md)
- [A site that had settled was said to keep reconnecting](settled-site-called-reconnecting.md)
- [The check of sex goes by a column's name](sex-check-goes-by-name.md)
- [The comparison of the sexes declined a sound X, and missed halved males](sexes-compared-wrongly.md)
- [Halved males passed where the sexes were labelled `Man` and `Kvinna`](sexes-in-another-language.md)
- [The share check's total could show each site's rounded weight](share-total-shows-weights.md)
- [A code that several covariates share makes them count as collinear](shared-code-drops-covariates.md)
- [The shared pass shows a site more than the pooled sum](shared-pass-shows-more.md)
- [A compressed VCF that lacks under a tenth of a chromosome gives no notice](short-gap-unnoticed.md)
- [A short X with the major allele first was taken for halved](short-major-first-x-not-imputed.md)
- [A short timeout does not end a scan that has no slot](short-timeout-waits-for-slot.md)
- [Imputation can take women on a short X for halved males](short-x-taken-for-halved.md)
- [A site that hung in a freeze or a rebuild was named late](silent-site-in-freeze-named-late.md)
- [The simulated analyst never approved a hold for a site's component](simulated-analyst-ignores-pc-hold.md)
- [The simulation counted a scan's planning as a site's hang](simulation-counted-planning-as-hang.md)
- [One of two simultaneous amendments was lost](simultaneous-amendments-lost.md)
- [A site's wrong clock ends every new scan within seconds](site-clock-ends-scans.md)
- [A site with a coded covariate recomputed a separation for the wrong people](site-code-wrong-people.md)
- [Two site covariates could together mark one person](site-covariates-mark-one-person.md)
- [`site init` lets analysts scan every column unless told otherwise](site-init-allows-all-columns.md)
- [A site of five people failed a logistic scan with `--site-pcs`](site-pc-taken-for-vast.md)
- [A site's principal components absorb a locus](site-pcs-absorb-a-locus.md)
- [The site timeout never fired, or fired for a sound site](site-timeout-counts-other-work.md)
- [A site with few or no cases was said to have shuffled its people](site-without-cases-doubted.md)
- [A revoked approver's earlier approval counts until the sites have read the charter](sites-lag-behind-revocation.md)
- [Three sites that leave are not counted at each variant](sites-that-leave-together.md)
- [A skipped event stops the export of a complete reduced scan](skipped-event-hides-reduced-plan.md)
- [With a skipped event, an export states a false count and has no notice](skipped-event-invents-missing-row.md)
- [`skip_witnesses` gives rows up with no record](skipped-witness-hides-rollback.md)
- [Two slow admissions abort each other](slow-admissions-abort.md)
- [A slow disk made commands fail](slow-disks.md)
- [A slow expected failure becomes a skip](slow-expected-failures-are-skipped.md)
- [With two coordinators, neither started on a ledger that was slow to read](slow-ledger-never-starts.md)
- [The page shows one search's row under another's name](slow-search-replaces-later.md)
- [One small site makes a bound on age in days fail](small-site-refuses-bound.md)
- [Sound columns are outvoted](sound-columns-are-outvoted.md)
- [Sound dosages are left out as stale](sound-dosages-taken-for-stale.md)
- [A sound file with haploid GP from plink2 is refused](sound-haploid-gp-refused.md)
- [After an upgrade, a site declined scans although its halved X had been left out](sound-store-taken-for-halved.md)
- [Sound workers are called slow after a start](sound-workers-called-slow.md)
- [A sparse batch is stopped as being on another build](sparse-batch-called-other-build.md)
- [A third allele of a split indel is counted](split-indel-third-allele.md)
- [One wrong call beside an indel changed a site's dosages](split-indel-weak-evidence.md)
- [Sites count different alleles of a split SNP](split-snps-counted-two-ways.md)
- [A spreadsheet's error, or an accent's other encoding, is a label of its own](spreadsheet-error-is-a-label.md)
- [GWAS-SSF metadata misstated the model](ssf-metadata-omits-model.md)
- [A GWAS-SSF export does not say that some rows are penalised](ssf-omits-penalty.md)
- [Acceptances on different days did not add up](staggered-acceptances.md)
- [The backup of a full former leader succeeds without the newer results](stale-backup-of-full-leader.md)
- [A coordinator on an invalid ledger lets emptied sites vouch for an old one](stale-coordinator-vouches.md)
- [Dosages that bcftools left behind are used](stale-dosages-after-bcftools.md)
- [Dosages that bcftools left behind are used if the file does not show it](stale-dosages-without-sign.md)
- [A coordinator that runs no scan goes on reporting a past fault of the ledger](stale-ledger-error.md)
- [A stale .pvar is preferred to the .pvar.zst beside it](stale-pvar-preferred.md)
- [A spare shard with old genotypes was frozen in](stale-shard-frozen.md)
- [A scan that is planned without a withdrawn person fails for that person](stale-stop-note.md)
- [A worker with older files makes the gateway delete a running scan's columns](stale-worker-deletes-columns.md)
- [A worker with older files keeps a site if it lacks somebody who has withdrawn](stale-worker-doubts-withdrawal.md)
- [A worker with older files takes a site over in the middle of a scan](stale-worker-takes-over-mid-scan.md)
- [A worker with older files takes a site over](stale-worker-takes-over.md)
- [After a read error, a stand-in was never given some chunks](stand-in-shuns-chunks.md)
- [A complete scan had no rows on the restored copy of a damaged ledger](stand-ins-count-as-no-rows.md)
- [Backups of a former leader succeeded and gained nothing](standby-backup-is-stale.md)
- [A standby called a whole file half copied if its last line had no break](standby-doubts-file-without-last-break.md)
- [A standby gateway kept a withdrawn person's values](standby-keeps-withdrawn-values.md)
- [Confirmations did not reach a standby gateway, and spent consents stayed there](standby-lacks-confirmations.md)
- [A standby does not learn of an edition that only the log has](standby-lacks-logged-edition.md)
- [A standby gateway scanned files that its primary had refused](standby-scans-half-copied-files.md)
- [A takeover undid a decision to forget a withdrawal](standby-undoes-forget.md)
- [A history that only a running standby had could not be kept](standbys-history-cannot-be-kept.md)
- [A start without `ledger.sqlite` deleted the ledger's log](start-deletes-ledger-log.md)
- [An analyst's genome build is obeyed against the variant list's](stated-build-obeyed.md)
- [After a cancel on a full disk, the status did not show it](status-lacks-recorded-cancel.md)
- [A row's status could show one site's mean of the trait](status-shows-a-sites-mean.md)
- [`--stepwise` mixes a scan with conditional scans of edited data](stepwise-mixes-edited-data.md)
- [A damaged store is never repaired once its workers restart](store-never-repaired.md)
- [A store was taken for that of other files](store-of-other-files.md)
- [The first fix for stale stores had four gaps](store-source-gaps.md)
- [A stranger's refusals made a coordinator switch keys](stranger-makes-coordinator-switch.md)
- [Everyone, less men, less women, is one person](strata-leave-one-person.md)
- [Strata give the sums of a site that has left or joined](strata-show-changed-members.md)
- [A scan of one ancestry says that a sound site's alleles are reversed](stratum-accuses-sound-site.md)
- [A stratum that equals an earlier covariate skips the distance check](stratum-equals-covariate.md)
- [A stray file among the history's values made a site decline new scans](stray-file-in-history.md)
- [Other samples' HDS in a BCF from plink2 halves males](stray-hds-in-plink2-bcf.md)
- [Participants' values stay in `history_dir` after `strict` is amended to `none`](strict-values-outlive-policy.md)
- [A study's approval releases a difference of three people](study-approval-releases-distance.md)
- [A study's approval releases one person's genotypes](study-approval-releases-outlier.md)
- [A study's cells slip into an empty last column](study-cells-slip.md)
- [A study's dry run admits rows that are then held](study-dry-run-misses-holds.md)
- [A study's row that began with `#N/A` vanished](study-row-taken-for-comment.md)
- [An analyst remembers no position for a printed id](submit-keeps-no-position.md)
- [A submission of several traits stopped halfway and named no scan](submit-stops-halfway.md)
- [A coordinator could leave a lead untested for heterogeneity](substituted-lead.md)
- [A keeper never deleted a surplus copy of rows](surplus-copies-stay.md)
- [`synth --store` replaces a real store](synth-replaces-store.md)
- [A test gave a freeze only four attempts](test-counted-freeze-attempts.md)
- [A test damaged a chunk that its scan needed](test-damaged-chunk-by-chance.md)
- [A test failed whenever the vote set a variant aside by chance](test-expected-no-set-aside-column.md)
- [A test of elections waited for a member that had rightly lost](test-expected-one-successor.md)
- [Tests held a scan part done by timing](test-held-scan-by-time.md)
- [A test failed for want of twelve free ports in a row](test-ports-run-out.md)
- [A test swapped a gateway's folder while the gateway made it again](test-raced-a-gateways-import.md)
- [A test had 0.3 seconds to pause a worker](test-raced-a-polygenic-fit.md)
- [The tests' relay stalled while a coordinator was dead](test-relay-stalled-by-retries.md)
- [A test of a lost ledger needed its analyst to be quicker than the sites](test-sites-came-before-the-analyst.md)
- [A test of elections could fail while it collected its logs](test-walked-a-running-ledger.md)
- [One test depended on the order of tests, and six on the date](tests-depended-on-order-and-date.md)
- [A third allele beside an indel is counted where nothing shows which allele is REF](third-allele-beside-indel.md)
- [A third allele is counted as the effect allele](third-allele-counted.md)
- [A third allele was counted beside a record without ALT, or in an unsorted file](third-allele-elsewhere.md)
- [A third allele in another file is counted with REF](third-allele-in-another-file.md)
- [Beside decimal commas, 2.150 is read as 2.15](thousands-point-read-as-decimal.md)
- [Three analysing sites suffice, whatever the groups' size](three-analysing-sites.md)
- [Rows are published with no more copies than the disks that may be lost](three-copies-of-nine.md)
- [One correction at each of three sites needed no consent](three-corrections-pass.md)
- [A site's times and offsets are not compared with the others'](times-and-offsets-not-compared.md)
- [A tiny mean dosage lost digits, and moved huge estimates](tiny-mean-loses-digits.md)
- [A `P` below 1e-308 misleads some readers of the text export](tiny-p-breaks-readers.md)
- [A text copy of a Parquet export did not verify if a `P` was under 1e-300](tiny-p-in-a-copy.md)
- [A trait is disguised in a sum of two](trait-disguised-in-sum.md)
- [A trait that varies at one site is published](trait-varies-at-one-site.md)
- [`cofit traits` hangs on one site's hung file system](traits-hangs.md)
- [`cofit traits` always fails for a site with a wide phenotype file](traits-of-wide-file.md)
- [`cofit traits` takes a site for hung while it parses a large file](traits-takes-large-site-for-hung.md)
- [A true label that both files have is dropped as a code](true-label-dropped-as-code.md)
- [After `--trust-earlier`, corrected ids are ignored](trusted-store-ignores-corrections.md)
- [Two archives can be one disk, or one file](two-archives-are-one.md)
- [Two Cox scans whose times rank a few people differently show one person's genotypes](two-cox-times-show-one-person.md)
- [Two diseases of the same people could differ in one person outside a batch](two-diseases-outside-a-batch.md)
- [Two tests of input files checked too little](two-input-tests-too-weak.md)
- [A scan of two sites was lost once a third had joined under 0.1.0](two-site-scan-dropped-after-join.md)
- [A charter of two sites lost its disclosure checks unasked](two-sites-lose-checks-unasked.md)
- [Two sites may supply nearly all of a covariate](two-sites-share-covariate.md)
- [The outlier check skips columns with two values](two-valued-outlier.md)
- [A sound site said that its disk was full when a coordinator died](two-writes-share-temporary-file.md)
- [An id with two wrong letters passes in a note or as an FID](two-wrong-letters-pass.md)
- [Under a list that is not anchored, an insertion can be read as the listed deletion](unanchored-list-takes-mirror.md)
- [Under a T2T list that is not anchored, the second pseudoautosomal region counts as X](unanchored-t2t-second-region.md)
- [A worker's replies had no bound, and could block its site](unbounded-worker-replies.md)
- [A lead that some people lack leaves a false second signal](uncalled-lead-leaves-false-signal.md)
- [A freeze of unchanged files makes the same `study submit` fail](unchanged-freeze-breaks-study.md)
- [A sound scan is refused for a covariate that goes with a coded one](uncoded-covariate-refuses-scan.md)
- [An analyst's position raised no alarm after an earlier accepted loss](undated-analysts-position.md)
- [A `!=` filter whose label nobody has left nobody out](unequal-filter-excludes-nobody.md)
- [A `!=` filter stopped a reduced scan](unequal-filter-stops-rerun.md)
- [A member that returns with an unfinished founding never starts](unfinished-log-returns.md)
- [An unfinished restore was served as the whole ledger](unfinished-restore-is-served.md)
- [A scan that is unfinished at the upgrade is not checked again](unfinished-scan-keeps-old-checks.md)
- [The union drops the variants of sites with another platform](union-drops-exome-sites.md)
- [A worker's unit can take the gateway's folder](units-share-state-directory.md)
- [An unknown sex counts as female](unknown-sex-counts-as-female.md)
- [A site of women can decline its sound X if unknown sex is coded 0 or -1 beside 1](unknown-sex-taken-for-male.md)
- [A name in `exclude` that matches nothing is ignored](unmatched-name-in-exclude.md)
- [Unphased calls that are written as phased are imputed](unphased-written-as-phased.md)
- [Cancels, failures, approvals and freezes showed before they were published](unpublished-state-shown.md)
- [Approvers and operators signed holds that they had not read](unread-hold-signed.md)
- [An unreadable entry at the sites stopped the ledger for good](unreadable-entry-stops-ledger.md)
- [A position among several damaged entries cannot be checked](unreadable-position.md)
- [A site that could not decrypt its withdrawals only warned](unreadable-withdrawals-only-warn.md)
- [Two models give false associations, with only a notice](unsound-models-only-warned.md)
- [Panel variants with a shared first base are never imputed](untrimmed-panel-variants-lost.md)
- [A consortium whose members had changed under 0.1.0 could not scan after the upgrade](upgrade-after-members-changed.md)
- [The upgrade confirms flipped A/T SNPs, and declines sound stores](upgrade-assumes-forward-strand.md)
- [A scan that was approved just before an upgrade lost the notice of its approval](upgrade-loses-approval-notice.md)
- [After an upgrade and a rebuild, a repeat gave one person's genotypes](upgrade-moves-one-person.md)
- [A charter of 0.1.0 with two sites did not load](upgrade-of-two-sites.md)
- [The first freeze after an upgrade withheld every pool](upgrade-withholds-every-pool.md)
- [Consents that 0.2.0 had used stayed valid after the upgrade](used-consent-outlives-upgrade.md)
- [Two versions of a trait can differ in one person at variants that others lack](values-among-people-with-calls.md)
- [A variant's carrying sites were not counted for combinations of columns, or for offsets](variant-counts-miss-combinations.md)
- [A variant that only cases carried lost its association](variant-of-cases-erased.md)
- [A scan in which 0.2.0 published a variant twice does not export](variant-published-twice-earlier.md)
- [Linked variants that are reversed together vouch for each other](variants-reversed-together.md)
- [A vast value rounded a covariate's other values, and rows were wrong](vast-value-rounds-the-others.md)
- [A VCF that is cut between records is imported](vcf-cut-between-records.md)
- [`verify` accepted a bgzipped file that hid rows from htslib](verify-ignores-bgzf-size.md)
- [`verify` accepted a Parquet file with a false footer](verify-ignores-parquet-footer.md)
- [`verify` accepted a text export with a hidden row](verify-misses-long-line.md)
- [`verify` accepted a Parquet file in which other readers found invented values](verify-parses-footer-differently.md)
- [`verify` passes a cut file without a sidecar](verify-passes-cut-file.md)
- [A new analyst's early export never verified with an older charter](verify-rejects-new-analyst.md)
- [`verify` rejected pandas' plain copy of a Parquet export](verify-rejects-pandas-copy.md)
- [`verify` rejected a true copy that Polars wrote in several pages](verify-rejects-polars-page-index.md)
- [`verify` rejects sound files](verify-rejects-sound-files.md)
- [`verify` called a true file without a sidecar altered](verify-rejects-true-file.md)
- [On X, a site's vote on the strand could turn on one person](vote-on-x-turns-on-one-person.md)
- [`scan wait` gave up during a repair of the ledger](wait-ends-during-repair.md)
- [`scan wait` gives up](wait-gives-up.md)
- [Under `skip_witnesses`, one lagging site could elect a leader](waiver-elects-with-any-site.md)
- [The way back from an upgrade left a site that declined everything](way-back-leaves-newer-records.md)
- [The manual's way back from 0.4.0 had a step that 0.3.0 refuses](way-back-records-no-loss.md)
- [The web page refuses a stopped scan after the ledger is repaired](web-page-misses-repair.md)
- [The web page serves rows after their loss was accepted](web-serves-lost-rows.md)
- [A whole VCF is stopped as cut short](whole-vcf-called-cut.md)
- [A label in Excel's Windows encoding escapes its rule](windows-labels-escape-recode.md)
- [A lost copy of the withdrawals was not written again](withdrawal-copy-not-renewed.md)
- [A half-copied withdrawal list withdrew another person for good](withdrawal-cut-short.md)
- [Three ways remained to analyse somebody who had withdrawn](withdrawal-doubt-gaps.md)
- [A withdrawal that joined a comment, a header or a note was ignored](withdrawal-joins-comment.md)
- [A line with two ids withdrew only the second](withdrawal-line-misread.md)
- [`site init` left the documented withdrawal list unread](withdrawal-list-not-read.md)
- [Somebody who withdrew was analysed under another spelling of the id](withdrawal-misses-second-sample.md)
- [A withdrawal does not end a scan that waits for another site](withdrawal-misses-waiting-scan.md)
- [A withdrawal that matched nobody only warned, or was forgotten](withdrawal-unmatched-only-warns.md)
- [A withdrawn person's line can fail a scan](withdrawn-line-fails-scan.md)
- [Withdrawn people's values were still counted, and decided scans](withdrawn-values-still-used.md)
- [A site of women loses a short X that has DS and no calls](women-lose-short-x-without-calls.md)
- [A word such as "visit" in a column's name waives its comparison](word-in-name-waives-comparison.md)
- [`worker_group` opens the store to every group of an inherited list](worker-group-revives-acl.md)
- [Workers stayed with a primary gateway that had failed but still ran](workers-stay-with-failed-primary.md)
- [The example workflow took study 1.10 for 1.1](workflow-reads-study-as-number.md)
- [The example workflow scanned another trait](workflow-scans-other-trait.md)
- [The wrong allele of a major neighbour was subtracted](wrong-allele-of-neighbour-subtracted.md)
- [Wrong calls of a neighbour took copies from a major indel](wrong-calls-cost-major-indel.md)
- [A start with a wrong clock deleted the running scans' columns](wrong-clock-deletes-columns.md)
- [One site's XY file makes much of X pseudoautosomal](xy-file-renames-x.md)
- [A DS without calls is halved on Y and MT](y-and-mt-halved-without-calls.md)
- [Ages of young adults, and dates with few events, pass for lengths of follow-up](young-ages-pass-as-follow-up.md)
- [A coordinator did not notice a zeroed page of a PostgreSQL ledger](zeroed-postgres-page-unnoticed.md)
