# Every change up to build e75d93ed

This is the full record behind [the changelog](../CHANGELOG.md). Each entry says whether earlier rows may be wrong, and how to tell.

## Build e75d93ed (protocol 7)

This release only fixes bugs. [The journal](bugs/README.md) has a page for each.

- **The fixes cost speed.** In [one measurement](earlier-figures.md#what-the-fixes-since-020-cost), a lone scan took 1.7 times the CPU of 0.2.0,
  one of a rare trait 6 times, and 30 scans together 2.1 times. Size the workers again.
- Nodes of this release do not talk to those of 0.2.0, so [upgrade](../docs/upgrading.md) all machines together.
- A backup that is interrupted knows which of its entries were witnessed. **Earlier, a later backup of a rolled-back ledger could move those out of its chain,**
  with a warning that they "were never witnessed". They are still in that backup's table `set_aside`.
- `cofit charter amend --from` refuses a copy that would undo later editions, unless `--allow-old-copy` is given, as the [steps for 0.1.0](../docs/upgrading.md#if-members-changed-under-010) now do.
  **Earlier, such a copy brought revoked keys back.** If you have used the option, compare the charter's analysts and keys with those that you revoked.
- `cofit doctor` fails at a coordinator if another one lacks its edition of the charter, and at a node whose ledger, history or audit log another user has put back.
  It no longer fails for an analyst after a coordinator's key was rotated. No earlier row is affected.
  Repeat a revocation in each coordinator's own file. **A charter that was copied over one may have erased a revocation,** so compare its analysts and keys with those that you revoked.
- `deploy/ledger.sh` keeps the shell's proxy, etcd and Patroni variables from a member, and `down`, `stop` and `kill` fail if `--dir` has no ledger, or not that member.
- A submission, approval, rebuild or freeze that reached the ledger before its disk filled says so, and a status shows such a cancel.
  **An earlier submission that failed on a full disk may have run,** so look for it in `cofit scan list`.
- A read error of the embedded ledger's disk is no longer called damage, and `scan wait` outlasts it and a `ledger repair`. No earlier row is affected.
  A bad sector still costs only its own entries, also while other scans publish.
- An embedded ledger that is rolled back while its disk is full is no longer served. **An earlier export from such a ledger may lack rows,**
  so export again whatever was read between a restore and the freeing of room. A coordinator also synchronises a full ledger that it only reads.
- A sound site no longer reports a full disk, and restarts its jobs, when one of two coordinators dies. No earlier row is affected.
- A flipped bit in a site's note of a cancel or a resume no longer keeps that scan from resuming. No earlier row is affected.
- The status of a scan that has lost its slot to others no longer blames a site that is back. No earlier row is affected.
- A scan waits, and no longer fails, while a site's disk cannot read its offsets. Submit again any scan that failed for that.
- An import stops on a read error that it took for a missing file, ids or header, and keeps no old store after one. **Earlier rows may be wrong** if a site's disk failed
  during its import, which only its system log shows. Every store is imported again.
- **A scan that 0.2.0 or a later build planned [gets no more rows](../docs/upgrading.md#unfinished-scans),** and says to submit it again. One that such a build only admitted or held is checked again.
  **Earlier, it could go on with the wrong people or without a new check.** Submit again any scan that went on across an upgrade, above all one with a notice of separation.
- A pattern in `files` no longer skips a file whose folder a disk fails to describe. **Earlier rows may lack that file's people or variants,** which `N` and `N_CALLED` show.
- A freeze is refused if no site can read its variant list. **Earlier builds of this release then skipped the comparison of strands,** and logged "the strands were not compared". Freeze again if yours did.
- A scan fails until the site [declares](../docs/preparing-data.md#codes) plink2's missing category `NONE`, or a third label in the column of `--males`.
  Spaces inside quotes are ignored. **Earlier scans took `NONE` and `" NA"` for levels, an unknown sex for female, and `"a "` for another label than `a`.**
- A scan fails if a code such as -9999 in several covariates, as in all of a person's principal components, makes them count as collinear. **Earlier rows lack the adjustment**
  for all but the first. Such a scan has a notice that a number looks like a code, for two or more of its covariates. Declare the code, and submit the scan again.
- A code such as -999 in `covariates.tsv` no longer fills a value that is missing in the phenotype file, or the reverse. **Earlier rows are wrong** if a scan used
  a column that a site had in both files, with `NA` in one and a code in the other. `cofit doctor gateway.toml` now names such columns.
  That includes a code among the true values, such as an age of 99, if it fills ten or more gaps and far more than its neighbours do.
- A record whose dosages contradict its calls or alleles is left out with a notice. **Earlier rows of such variants are wrong** if a site ran `bcftools norm -c s`, `+fixref`,
  `norm -m-` or `view -a` on a file with `DS`, `HDS` or `GP`, as the import's advice to "split the record" had it do. `cofit import` now counts those variants.
  It also leaves out [some sound ones](bugs/sound-dosages-taken-for-stale.md), such as rare variants after `view -a`.
- The sexes are compared on X whatever their labels are, such as `Man` and `Kvinna`. **Earlier rows on X are wrong** if such a site wrote males as `0/1` and had few
  variants there. Submit the scan again: that site now declines it.
- An `exclude` or `--extract` file may be quoted, or a table from R or pandas. An import stops if its `exclude` file has only names of another kind than the list's.
  **Earlier, such a file excluded nothing,** so earlier rows include those variants. Check that `cofit import` counts the excluded records.
- An import stops if a name in `exclude` means a listed variant but would not exclude it, as a bare `CHROM:POS` or an ID that only the site's files have.
  **Earlier rows include the site's calls of those variants.** The import after the upgrade names the first.
- A node does not start if its store has excluded variants and its genotype files are gone. **Earlier, an `exclude` or `exclude_palindromic` that was set after the files
  were removed had no effect,** so those variants were scanned. `cofit doctor` now fails at such a site.
- R's `<NA>` must be declared as `NONE` must. **Earlier scans took it for a level.** If fewer than five people at a site have such a label,
  the error names no site, and that site's gateway logs the cause. A scan that began before the upgrade keeps its reading of the labels.
- A `.` in an `--extract` file no longer selects every variant without an ID. In an `exclude` table, the row `X,.` does not leave out all of X.
  Only earlier builds of this release did that, which `N_CALLED` shows.
- `verify` accepts a text copy of a Parquet export that has a `P` under 1e-300.
- `verify` fails on a file without a sidecar that has only some of its `REFUSED` rows, as a cut download does, or has some for variants that the scan did not ask for. No published row was affected.
- Python's `connect` only warns while a damaged event prevents the list of scans, and the web page serves stopped scans again after the repair.
- The withdrawal `0 IID` no longer also leaves out everybody whose id ends in `_0`. **Earlier scans lacked those people,** with a warning.
  The site remembers them, so first list the bare `IID`, and then take `0 IID` off the list and `forget` it.
- With a damaged event in the ledger, a complete reduced scan can be exported. An export that may lack rows has the scan's notices, and
  no invented count of them: `missing` is null in `--json`. No earlier row is affected.
- **A freeze is refused if a site's A/T and C/G SNPs are on another strand than the others'.** **Earlier rows of those SNPs are wrong** if a site had them
  flipped. An earlier freeze is not checked, so run `cofit freeze` again after upgrading.
- A site whose files of different people have A/T and C/G SNPs on different strands leaves out all such SNPs, with a notice. Every store is imported again.
  **Earlier rows of those SNPs are wrong** if one of a site's files had them flipped.
- A site declines a scan of X if its column for sex shows that its males are halved. **Earlier rows on X are wrong** if a site wrote males
  as `0/1` and had few or only rare variants there. The comparison leaves out people of unknown sex and the pseudoautosomal regions.
  The decline says how to declare an unknown sex that is coded 0 or -1.
- Imputation finds halved males also in an array that has the major allele first and at least 200 markers on X. **Earlier rows on X are wrong** for such an array, so impute it again.
- `cofit local up` keeps the store of a site that has removed its genotype files while the other sites import again.
- A `DS` without calls on Y or MT is doubled if carriers have 1. If the file does not show its scale, the site leaves that chromosome out, with a notice.
  **Earlier rows on Y and MT are wrong** if a site's `DS` went from 0 to 1 there, and it had no calls or had run `bcftools +fixploidy`.
  **Rows on X may be** if it had removed `GT` from an export of plink2's. A site of women [can now lose](../docs/known-issues.md) a short X of that kind.
- An `HDS` that disagrees with its `DS` is ignored. **Earlier rows are wrong** if a site used a BCF from plink2 with `vcf-dosage=HDS-force`:
  on X, and wherever it had missing dosages. This holds too if the data had been merged before plink2 read them.
- Haploid dosages keep their scale after `bcftools +setGT` and `bcftools merge`, or the chromosome is left out with a notice. **Earlier rows on X, Y and MT
  may be wrong** if a site ran those on a file with `DS`. `cofit doctor` [shows](misread-inputs.md#genotype-stores-that-020-imported) whether a store changes.
  A haploid person who never has ALT keeps that scale too, where missing calls are spelt `./.`.
- The import stops if a genotype file has two lists of its variants or samples that differ, such as a `.pvar` and a `.pvar.zst`. A `.pgen` may have a `.bim.zst`.
  **Earlier rows are wrong** if the `.pvar`, `.bim` or `.psam` was the one that was left from an earlier export.
- A line `X` in an `exclude` file leaves out all of X, as the advice on halved males says. The advice on phasing covers haploid males.
- The third allele of a split indel is subtracted from REF, and one that is in doubt has its own notice. Every store is imported again.
  **Earlier rows are wrong** for such an indel if the list has the genome's REF as its ALT.
- So is a SNP that was split from an indel, and a panel's third allele at a site that imputes. **Earlier rows are wrong** at such positions
  if the list has the genome's REF as its ALT.
- An indel is left out, with a notice, if it may include a neighbour's allele in a file or panel that has no one order of alleles, is on the other strand, or has REF last
  like the list. Every store is imported again. **Earlier rows are wrong** at such positions if the list has the genome's REF as its ALT.
- A file that does not state REF and may have the major allele first loses its mirrored indels, with a notice, however few of its SNPs go against the list.
  **Earlier rows are wrong** for an indel that is listed with its mirror, if a site's files came from such a BED, even through `plink2 --ref-from-fa`. That site now has the notice.
  It also has it now if `--ref-from-fa` corrected five or more of its major insertions.
- Imputation leaves out mirrored indels, with a notice, if the panel may have the major allele first, and does not take them from such an array.
  **Earlier rows are wrong** for those indels, and can be for a major indel beside another in such a panel. The site now has a notice, or `cofit impute` counts the markers left out.
- A missing person's `HDS` in a BCF from plink2 is also ignored after a merge. An import stops at such a BCF with `GP` even if no call shows the reversal.
  **Earlier rows are wrong** if a site used a merged BCF with `vcf-dosage=HDS-force` and missing dosages, or on X, Y and MT one with `vcf-dosage=GP`.
- A site leaves out X, Y or MT, with a notice, if [more kinds of file](../docs/input-rules.md#warnings) hide the scale of a haploid `DS`: every call is `0/0`, plink2's calls were removed,
  somebody has only `./.`, or batches have two scales. **Earlier rows on that chromosome may be wrong** if a site now has such a notice.
- A variant is left out, with a notice, if bcftools has turned plink2's empty `DS` into 0. A site leaves out X if the males of a merged batch without `GT` may be halved.
  **Earlier rows are wrong** if a site had bcftools read a VCF that it had made of plink2's BCF, and may be on X after such a merge. That site now has a notice.
- A record without ALT no longer supplies a variant whose own record was left out. **Earlier rows are wrong** if a site had such a record at the position
  of a mirrored indel, or of a SNP on the other strand: its people had a dosage of 0 although its notice said that the variant was left out.
- A third allele is also subtracted beside a record without ALT, and in a file that is not sorted.
  **Earlier rows are wrong** at such positions if the list has the genome's REF as its ALT.
- A probe such as `G/T` is no longer subtracted from the ALT of `A>G`, under a list with `##reference` or where the dosages plainly rule that out.
  **Earlier rows are wrong** for such a SNP if a site's file had both records.
- Under a list with `##reference`, an import subtracts no other record from an indel. Under any list, a few wrong calls no longer decide that, and the right
  allele of a major neighbour is taken. **Rows from earlier builds of this release can be wrong** for an indel that shares its position with another, if a site has a BED or a BGEN.
- Imputation refuses calls whose phase is random, and an unphased X. **Earlier dosages from such arrays are less accurate,** so a file from an
  earlier `cofit impute` gives a notice until it is made again.
- `verify` rejects a Parquet file with false statistics in a page's header, or false encodings. Verify again any such file from somebody you do not trust.
- A scan waits if a site's first phenotype file has no last line break and its last value looks cut. **Earlier scans used the cut value,**
  so check that each file ends with a line break.
- A member of the replicated ledger counts as empty only if its `guard watch` says so when it is asked. Earlier, one that had not been restarted
  since its disk was empty could vote as empty while that disk was unreadable. The sites would have noticed any loss. Update the guard on all three members.
- A second coordinator serves results while the embedded ledger's disk is full, and `ledger backup` and `ledger check` work after root has filled that disk.
  No earlier result is affected.
- After a crash while the replicated ledger is first made, `start` on all three members founds it again. No earlier result is affected.
- A member of the replicated ledger that returns with an unfinished founding starts. No earlier result is affected.
- Damage at the end of the embedded ledger's log fails `ledger check`, and costs only what it has hit. Earlier it could silently lose the
  last commits before a crash, which the sites noticed if rows had been served. Each append now synchronises the disk three times.
- A damaged event in the ledger no longer cancels a withdrawal or a revocation, and `cofit traits` fails until the repair. **Earlier scans may include somebody
  who had withdrawn** if a site returned on another disk while an event was damaged. Such a site should compare its list with its own records.
- A charter, export, variant list, imputed file or model that cofit replaces keeps its mode, and its owner, group and POSIX access control list if the user
  may set them. Otherwise a charter becomes readable by all. A symbolic link to such a file stays, so the user must be able to write in the target's folder.
  Only a gateway's own link to its charter is replaced if that fails. **An earlier revocation had no effect** if it was made through a link,
  or left a charter that the coordinator could not read. Run `cofit charter check` on the coordinator's own file, and `cofit doctor coordinator.toml`,
  which now compares editions. Likewise, an earlier `cofit impute` onto a link left its target unchanged.
- `cofit history consent` as root no longer blocks rebuilds, and `cofit doctor` names a folder that it has left. No earlier result is affected.
- PostgreSQL without data checksums no longer leaves out an event whose kind is damaged. **Earlier scans may have missed a withdrawal** in that way, but only
  while `ledger check` failed, or after a repair until the coordinator's restart. Damaged text no longer stops a whole database with the encoding `SQL_ASCII`.
- A damaged first edition of the charter no longer stops exports, and a repaired acceptance of a loss needs no restart. No earlier result is affected.
- A revocation reaches every coordinator while an event is damaged, and holds if its own entries are. **Earlier, a revoked analyst could export rows** in
  those cases until the sites accepted the edition. No row is wrong. That holds when the clock goes back, and unreadable text in one lease no longer stops the ledger.
- `ledger check` and backups fail on a rolled-back embedded ledger whose disk is full. **An earlier backup of such a ledger lacks rows** without saying so.
  A coordinator that starts later refuses that ledger too, even if the sites have lost their positions.
- A backup completes an entry that a failed read had cut short.
- An analyst keeps a ledger position that damage hides until it can be checked, so that the repair reveals a rollback.
- **`doctor` no longer says to promote a member of a ledger that has no primary.** Following that advice could lose every copy of published rows.
- `verify` rejects a file without rows that names no scan, and the web server no longer sends an empty export of a scan that never ran.
- `impute`, `panel build` and `variants list` refuse an `--out` that names one of their inputs, which they used to replace.
- A status no longer says that a site keeps reconnecting after it has settled, while the scan waits for another site.
- A coordinator's `doctor` fails, and no longer hangs, if the ledger's server stops answering during its check.
- A gateway or coordinator may restart during its key's rotation. It keeps the old key, encrypted under the new one, until it switches.
- `cofit freeze` and `cofit history rebuild` name a silent site after ten seconds, and not only when they give up.
- A renamed site's gateway takes up its name by itself, and the custodian still serves it. **A site or coordinator that was ever renamed did not finish a key rotation** until
  it was restarted, so its old key stayed good. Look for "switched to the new key" in its log.
- A site that replaces its key and is then renamed is still the same site to the disclosure checks, and must consent to a rebuild.
  **Earlier, after three sites had done both, a repeat that differed in one person could run without an approval.** No estimate was wrong.
- An entry that was forgotten on a site's old disk no longer cancels the same person's later withdrawal when that disk returns.
  **Earlier scans may include that person,** so a site that has used `cofit withdrawals forget` and has changed disks should compare its list
  with its own records. A `forget` while the gateway reaches no coordinator [must now be repeated](bugs/returning-disk-cancels-withdrawal.md).
- **A withdrawal outlives the site's disk.** The ledger keeps a copy that only that site can decrypt, and a site on an old disk catches up
  before it works, also under a new name. **Earlier scans include people who had withdrawn** if a site was restored from a snapshot of its list, `state_dir` and
  `history_dir`. Such a site should compare its list with its own records. A withdrawal also ends a scan that is waiting for another site.
- **`cofit doctor` fails for more nodes that cannot work:** a port that another program has, a wrong `metrics`, genotypes that are not the frozen
  ones, a history that needs a rebuild, a ledger without a connected replica, a custodian that cannot build the pinned model, and a
  coordinator with half of its sites on another branch. It warns if a running node's settings were edited. No earlier result is affected.
- **Another member of the replicated ledger takes over if the primary's disk hangs.** `status` fails for such a member, and for one whose
  `guard watch` does not run. Restart each member in turn with the new guard. No commit was lost.
- A site deletes the columns of scans that ended while it was away or by a revocation, and the values of `strict` once the policy is another.
  Every site's audit log gets every approval, also the earlier ones.
- `panel build` needs `--allow-second-release` whenever it cannot rule out an overlap with an earlier release on the same chromosome.
- **Sites recover by themselves, and upkeep no longer ends scans.** A store that does not open is imported again, a worker with older files
  does not displace the frozen genotypes, and the damaged record of an unfinished admission is set aside. Scans wait for a site that has
  yet to accept a registered covariate. An analyst who rotates can keep their charter, the web page outlives a scan's first viewer,
  and a consent lasts after a lost key.
- A gateway whose `state_dir` was emptied no longer trusts a coordinator's retired key.
- A worker with older files does not keep the right one out in the middle of a scan, or when it lacks somebody who has withdrawn. A scan's
  kept columns now have the samples' ids, by which withdrawals are matched. No earlier result is affected.
- Running gateways impute again when the charter pins a new panel model, and decline a freeze until they have. **A freeze that followed such an
  amendment without a restart pinned the old genotypes.** Its scans have a notice about "another panel model".
- `cofit variants` no longer drops a file that shares no position with its site's others, lists a SNP in both orders, or names all of X
  `XY`. **Make the list again** and compare: earlier scans lack those variants, have two wrong rows for such a SNP, or misname X.
- **No batch of people or class of variants is lost unnoticed.** An import [stops](../docs/input-rules.md#warnings) for a batch on another
  build, for many indels that are not left-aligned, and for an uncompressed VCF that ends early. It warns about a long gap, for the site or a
  batch, and about indels in the opposite order to the SNPs. A polyploid call costs nobody else a dosage, and a second record fills the
  first one's missing calls. Warnings survive a resumed import, and reach scans that condition on their chromosome.
  **Earlier scans gave the people concerned the mean,** and `N_CALLED` is below `N` in those rows. The new import names the fault.
- **Imputation checks what the import checks.** It refuses unphased calls that are written with `|` and a panel on another build than the list,
  and leaves out probes that contradict each other, and X if the males are halved. It keeps typed calls at a marker without ALT, finds a
  panel's untrimmed variants, and follows `exclude`. No error names a person. **Earlier scans of such arrays have wrong dosages, or lack
  variants.** The new store then differs, and the freeze names the site. Run `cofit impute` again for files that it wrote earlier, which now give a notice.
- `--males` with a label that nobody has is an error, quotes around a filter's label are removed, and two lines for one person fail
  whichever way they write "no family". **Earlier scans with such a label or file** have the 0/2 coding, or another `N` than was meant.
- **Phenotype, covariate, recode and offset files are no longer misread.** Earlier scans may be wrong if a site had any of the following.
  Submit such a scan again and compare `N` and `BETA`. If it is held, the site consents to a rebuild of the history, as after any edit.
  - `-0.0` in a column of labels, which is now `0`, or an id such as `1e+05`, which now matches.
  - A line or an offset with a genotyped person's IID and another family's FID. It is now left out, with a notice.
  - A file that was cut in its last value or during a new import, a `recode.txt` that was emptied or names an unknown column, or two
    covariate files that differ. Scans now wait, and **`cofit doctor` finds the last two, so run it when you upgrade.**
  - A `_pred.list` with absolute paths to files that REGENIE had overwritten, or a cut `.loco` file.
  - A trait of 1 and 2 with a third code at a few sites. Its rows have the method `OLS`, and such a scan now fails.
- -9 among labels gives a notice, `rint(y)` can have the offsets of `y`, and text on a withdrawn person's line no longer fails a scan.
- **A store is tied to the contents of its files.** Each site imports or imputes once more after the upgrade. Shards of different files
  are not combined or frozen, an array that changes is imputed again, and `cofit local up` follows arrays, keeps an `exclude` setting
  and freezes whatever is not frozen. **Earlier scans may be of old or mixed genotypes,** or of what 0.1.0 misread. If so, the new
  import differs: scans then wait for a new freeze, and its message names the site. Scan again what that site took part in.
- **The import counts the right allele in the right people.** Every site imports or imputes again, and keeps its freeze if nothing reads
  differently. **0.1.0 and 0.2.0 [misread some files](misread-inputs.md#genotype-stores-that-020-imported):** records without ALT, files of
  indels alone, a third allele beside the list's ALT, a `.fam` with a header, a reordered `.sample`, MT beside X, and odd `GP` fields.
  Halved males now cost a site its X, and SNPs on both strands its A/T and C/G SNPs, where earlier releases at most warned. A SNP that
  a list has in both orders is one variant. `cofit doctor` compares an earlier store with its files.
- A site leaves out a SNP whose dosages contradict those of a record that seems to be its third allele, such as a probe on the other strand.
- A site declines scans of X while it keeps a store in which 0.2.0 found halved males. An import stops if males' `GP` is reversed, as in
  a BCF from plink2 2.00a3. **Earlier rows on X from such a site are wrong,** and the decline or the stop names it.
- **Ordinary scans no longer expose one person.** Under `standard`, a scan is held if its people differ in one to nine from an earlier scan's,
  or from a combination such as everyone less men. For that, `history_dir` now keeps who was analysed, and the first check after the upgrade takes
  as long as a rebuild. The outlier check covers binary columns, renamed sites keep their history, and filters on columns that name people and
  powers inside powers or logarithms are refused. **Earlier results are right, but may expose people:** look for scans whose `N` differ by under
  ten, also after adding up strata, for binary columns with under five cases, and for scans that were repeated after sites were renamed.
- A scan that is repeated after a site has left needs an approval, since the difference is that site's own. **Earlier repeats show its sums.**
  The last of a set of strata is held too if it would leave a site that has left or joined, and strata that a rebuild has changed are tested again.
  Under `strict`, a distance that was approved under 0.2.0, or never tested, is tested at its next repeat.
- **Withdrawals fail closed.** A site waits while an entry matches no sample, stops matching, or seems cut short, until
  `cofit withdrawals` settles it. Every id on a line is left out. `cofit site init` names and creates the list, and
  `cofit traits` leaves out those who have withdrawn. **Earlier scans may include people who had withdrawn,** if a line had two ids or
  a mistyped one, or if `site init` was given phenotypes in another folder. `cofit doctor` now fails or warns for such a list.
- **Rounding that no bound counted could move `BETA` by more than 1e-6.** In 0.2.0, five or more quantitative traits that ran together were off
  by up to 2.5e-3 in the trait's unit, if dosages were missing and the trait's unit was large or the variant was a close proxy of a
  conditioning variant. Errors of a few 1e-6 came from a covariate that varies mostly between the sites, from an absurd covariate value in a
  logistic scan and, also in 0.1.0, from rows with an `SE` in the thousands or more. These errors are tiny beside `SE`.
  Scan again if you need all digits. Rows that float64 cannot give to 1e-6 are now `NO_CONVERGENCE` in Firth's fit too.
- [The known issues](../docs/known-issues.md) list the bugs that are still open. Nearly all are in 0.2.0 too, and that page says how to avoid each.
- An export no longer destroys an earlier one on a full disk, in a power cut, or after the ledger has lost rows. It keeps the earlier
  file's permissions, and `--out /dev/stdout` gets nothing but the export. `cofit verify` finds an earlier export that was spoilt.
- The replicated ledger no longer elects a member that lacks commits, or lets a former primary commit. **With 0.1.0 and 0.2.0 a failover
  could lose published rows and accepted scans,** also with the production settings in the documents; the coordinators then said that the
  ledger was rolled back. **If you run Patroni yourself, [add the guard](../docs/ledger.md#postgresql-settings)**; `cofit doctor` fails until you do.
  With `deploy/ledger.sh`, run `down` on all three members, and then `start N`. After two members have been down, writes now wait for all three.
  The script refuses to start a member while one of an earlier release runs. A member that cannot read its disk no longer counts as empty,
  which could lose rows in the same way, and `patronictl reinit` keeps a member's log until the copy is whole.
- Members of the replicated ledger come back after an old disk boots first, after `start` is run twice, and after a full disk. One that
  does not stream is restarted, and then copied afresh. `deploy/ledger.sh start` returns at once, and `status` fails until all are ready.
- **A rolled-back ledger stays refused** after a coordinator is removed, after the sites lose their positions, and in its backups and
  restores. An analyst's commands remember the ledger's position too, in `charter.toml.position`. A start that needs `skip_witnesses`, or
  that drops what a revoked key signed, is recorded as a possible loss and ends the unfinished scans. The web page drops rows whose loss
  was accepted. **If you restored a ledger under 0.1.0 or 0.2.0,** compare `cofit scan list` and new exports with your earlier exports.
- `cofit local up` refuses another `--ledger` than its cluster's and a copy that would write to the original, and keeps the charter if
  `nodes.toml` is lost. A store is kept while one file of its pattern is away.
- A message leaves a site only once its line of the audit log is on the disk. `cofit audit check` finds added lines without a hash, and
  passes a log that was archived, cut by a full disk, or written while the clock was wrong. Check new logs with this release.
- A coordinator no longer begins a new ledger, and deletes the old one's log, while `ledger.sqlite` is away.
- A coordinator no longer begins a new ledger, and deletes the old one's log, while `ledger.sqlite` is away or part copied.
- A zeroed page of a PostgreSQL ledger is noticed. **With 0.2.0 it could hide scans, and shorten exports, with no error;** `cofit ledger
  check` finds it. A repair no longer breaks an entry whose key was written twice, and `accept-loss` waits for a repair of the newest hash.
- One wrong clock no longer ends scans. A status goes on naming a site's full disk, and stops naming a fault of the ledger that has passed.
  A coordinator serves an embedded ledger after a restart on a full disk, and gives up its scans while its reads hang.
- With several coordinators on PostgreSQL, a list or a status no longer comes from a primary that has been replaced.
- A request key no longer returns a scan of other variants or sites after a freeze, or a reduced scan for `--on-site-loss refuse`.
  **If you reused a key,** check the export's variants and its `SITES` column. A key also finds a trait whether it is alone or one of
  several, and after a freeze that lacks its variants.
- `--chr PAR1`, `PAR2`, `XY` and `25` no longer scan all of X. **Earlier scans with those options** have right rows for other variants too.
- The web page's search no longer shows an indel's mirror. **Check the alleles** of any indel that you read from it.
- GWAS-SSF metadata and the web page state the whole model. **Export again** any GWAS-SSF file whose scan had site intercepts, site or
  categorical covariates, conditioning, a stratum or a filter.
- `--keep-if COLUMN!=LABEL` fails if nobody has the label, and a column that is named like an expression is an error. **Earlier scans with
  such a filter left nobody out,** and those of such a column used the expression: compare `N`, and look at `cofit traits`.
- The report and the GWAS-SSF metadata of a scan that was reduced before its first row give its rows' sample size. **Export those again.**
  The report marks alleles that it cuts, the page's search hides no second allele, and Python shows every scan's notices.
- The example Snakefile scans a trait with a slash in its name. **`FEV1/FVC` got a scan of `FVC`.**
- The example Snakefile rejects a study that Snakemake read as a number. **A study such as `1.10` got the scans of `1.1`.**
- An approval of an outlier covers a later scan only if it has the same values and people in the same role, and that scan then names the
  approval. In 0.2.0 it also released other strata of a registered covariate, and values that a rebuild had changed. Such a scan's rows are
  correct, but may expose a person: look for scans with no approval of their own that used a column after it was approved.
- A consent to a scan covers a column only in the role that it had there. A consent to `changes` also covers the offsets and every
  remembered withdrawal. One to `changes` or `freeze` replaces the one before it, and takes effect once.
- **An approval lifts only the check that its hold named, and only for its scan's variants.** A scan can therefore need several.
  In 0.2.0 any approval also lifted the outlier and distance checks, and a look-up's released all variants. Such rows are correct, but may
  expose a person: look at the columns of each scan that was approved. Outliers that were approved under 0.2.0 need one more approval.
- **A row, or the difference of two, is no longer one site's own.** The new share check holds a scan for the consent of the sites that have nearly all
  its people or its trait, or that are fewer than a privacy group. A covariate that two sites dominate is refused. A few more rare variants are
  withheld where sites lack a trait, and in strata. Earlier rows are correct, but may expose a site: look for scans with few sites in `SITES`, with
  a notice about a site's unit, or of a trait that some sites filled with a constant.
  [The known issues](../docs/known-issues.md#one-sites-data) list what the checks still miss.
- A variant is withheld if one site has nearly all its calls, or if fewer than three of the sites that supply an offset carry it. Earlier rows are
  correct, but may expose a site: look for an `N_CALLED` that is little more than one site's people, and for offsets that some sites set to zero or another constant.
  A scan is refused if it conditions on such a variant, or if its offsets vary at only one or two sites.
- A site's consent to one scan no longer switches off the test of a stratum that a later rebuild has changed. Such strata may have left a few people.
  Under `standard`, nor does a changed stratum excuse the same stratum of a trait with missing values. Check strata that were scanned after their column was filled in.
- Consents that were given under 0.2.0 and not yet used must be given again, since that release kept the used ones too.
- A cancel reaches a site that was away or did not yet know its key, and is confirmed only once the scan's last rows are published.
- A scan whose approver is revoked before it is admitted is held again. It used to end `incomplete`.
- A key that has been rotated can no longer approve a scan, rebuild the history or accept a loss.
- A confirmed cancel or resume is no longer undone by a paused coordinator, by another analyst or by the coordinator's operator, and no
  rows are published after a confirmed cancel. Cancelling an `incomplete` scan now makes it `cancelled`. In earlier releases a scan
  could gain rows after its cancel; those rows are correct.
- A code such as 9999999 beside covariates that separate people now seldom fails a scan as "cannot be fitted accurately". **Rare earlier scans with
  such a code in a shared or a site covariate analysed the wrong people, and can have a wrong `N`, `BETA` and `SE`.** Those scans have a notice of separation.
  Declare the code and submit them again. The search for separation now goes without coded covariates that it does not need, and a scan
  whose separation needs one is fitted, also if that covariate would otherwise be left at only one or two sites. A very large undeclared code can [still leave out too many](../docs/known-issues.md).
- A logistic scan proves who is separated, and that the fit of the others exists, before it fits any variant. **Scans of 0.2.0 may have wrong
  rows** if a level, a conditioning variant or a range of a site covariate had only cases or only controls, or if a site covariate had codes
  such as 9999999. The signs are an `N` that still counts those people, or no notice about them. Submit such scans again: one that is held
  because its people differ from the earlier scan's needs an approval. Scans that failed with "separation by the covariate", or were refused
  for conditioning on a variant that no case carries, may now run.
- A scan keeps the model and each site's data with which it began, through any cancel, resume, rerun or lost disk. **Earlier scans with
  `--on-site-loss reduce` and more than one value of `SITES`** may mix linear and logistic rows, or two versions of a site's phenotypes or
  offsets. Export them again: a notice says so where [their plans show it](../docs/upgrading.md#unfinished-scans). Plans and batches
  are in format 3.
- A scan that began without a privacy group no longer pools the others' old data with that group's new data when it returns. **An earlier
  scan with `--on-site-loss reduce` that began on fewer sites** may have such rows if the sites refreshed their files before it ended. No
  notice can show that, so ask the sites, and submit the scan again if they did.
- Results export and verify after a site is renamed, after keys are rotated while gateways are stopped, after sites accept on different
  days, and after most sites leave. No row was wrong. If `verify` with an early edition still fails after a rotation or a departure
  under 0.2.0, the signatures were never made: use the newest charter.
- A freeze that names the wrong parts of its variant list is rejected. Scans on such a freeze export once that list is frozen again.
- A consortium that changed its members under 0.1.0 can rebuild its history, and one of two sites loads its charter,
  but scans only once it has [agreed to have no checks](../docs/upgrading.md#what-changes-for-010).
- A rebuild no longer leaves a scan of 0.1.0 out of the history in silence. **If you rebuilt under 0.2.0, rebuild again with all sites
  present.** A gateway's log said "not carried over" of each such scan, and no scan since then was compared with it.
- Revoking a key no longer revives the one before it. **If you revoked a site's key after its second rotation,** compare that site's
  audit log with the scans that ran before its new key first connected: somebody with its first key could have signed their rows.
- A revocation takes effect although it was made on an old copy of the charter, or at the same moment as another amendment. **Check that
  the coordinator's charter lacks every key that you revoked.** `charter accept --switch-branch` takes a site off an abandoned branch.
- The custodian refuses a site's retired or revoked key. It now dials the coordinators to hear of them.
- A corrected rotation no longer cuts the site off, a site on an old disk takes up what it had accepted, a removed coordinator gives
  up its scans, and analysts remember an added coordinator.
- The site timeout counts only what a site owes the scan in question. A site that hangs or keeps restarting now times out although
  other requests succeed, and a sound site is not lost for two short declines, or for waiting on another site. In 0.1.0 and 0.2.0 a scan with
  `--on-site-loss reduce` could drop a sound group early. Its rows are right for the sites in their `SITES` column.
- A reduction shows in the status, the report, the web page, Python's warnings and an export's provenance, also if the site was lost before
  the first row. For reports of earlier releases, compare the `SITES` column with the sites that you asked for, or make the report again.
- A rerun on fewer sites no longer withholds a variant for good, but leaves it `REFUSED` for `cofit scan resume`, and the status names the
  rule. In earlier scans, a `WITHHELD` row whose `SITES` lacks a group may have an estimate if you submit the scan again.
- A scan with rows on two site sets no longer accuses a sound site of mismatched people. Disregard that notice on such a scan of 0.2.0.
- A site that declines while other scans are being admitted, hangs while another restarts, or rejoins during a rerun's admission, no longer times out late. No earlier row is affected.
- The largest `--site-timeout` no longer crashes the coordinator.
- A scan is not reduced while too few sites are connected to publish a row, and its status says so.
- **Scans that run together [no longer share arithmetic](../docs/shared-pass.md),** only rounds and reads, and no site sends capped sizes. In 0.2.0 a site
  that saw one scan in two scan groups, as after a retry, could get one other site's sums. No published row was affected. Many scans together now take
  about the CPU that they take one by one, and upload about three times as much. A lone binary trait uploads about 40% more. A row no longer depends on which scans ran with it. The metric
  `cofit_worker_groups_prepared_total` is gone.
- Firth's penalised null model is fitted without the Taylor series, which could have led it to another maximum and so changed `P`. We know of
  no such row from 0.2.0; `--full-newton` gives a row that does not depend on it.
- **Firth's fit, and the penalised null model behind its `P`, end at the maximum that [the model](../docs/models.md#firths-fit) defines.**
  In 0.1.0 and 0.2.0 a `FIRTH` row could be at another maximum, usually by under 0.2 in `BETA`, but by over 3 for a variant that all but
  decides the trait. Scan again if you use `FIRTH` rows of a model with site covariates and few cases, or with a heavy-tailed covariate,
  or rows with a `BETA` above 5. Such rows now take several times as long. A row is `NO_CONVERGENCE` if its climb has no single end,
  as when very short steps and the damped steps of our reference fit by brglm2 reach different maxima. Earlier releases gave such a row
  one of them. It is also `NO_CONVERGENCE` if a flat objective magnifies the rounding beyond 1e-6, which takes an `SE` in the thousands.
- A trait that a covariate nearly decides no longer stops its scan and blames a small site's workers.
- An export from the embedded ledger no longer reads the batches of every other scan.
- The documented Patroni settings ask for UTF8. **Check that `SHOW server_encoding` does not give `SQL_ASCII`,** under which Patroni cannot fail over.
- `doctor` fails if it cannot read PostgreSQL's settings. A worker is not called slow for preparing its first task. A pid file has no leading
  spaces. `history consent` mentions `changes`, and a hold on a ranked column does not advise `rint()`.
- **Damage to the ledger costs only the entries that it hits.** A damaged count, claim, index, page or write-ahead log no longer empties an
  export, hides a scan, publishes a variant twice or stops a backup, and a partial repair does no harm. **An export of an earlier release from a
  damaged ledger may lack rows although it succeeded;** it then calls a finished scan `running`. `cofit ledger check` finds such damage.
- The recovery of a damaged write-ahead log also copes with garbage in its first sector, and keeps the note of a rollback. A damaged entry
  at which an analyst last read rows is not taken for a rollback.
- `cofit ledger restore` copies the entries after a damaged one, and fails if the ledger is not sound afterwards. `cofit ledger backup` fails if its
  source's database is damaged, goes on after a failover, and refuses a URL. **If you gave it a URL,** the backup is in a local folder
  `postgres:`, whose path has the password.
- **`cofit verify` rejects a Parquet file with a false footer, and a text file with a hidden row or a padded number.** Verify again any export
  that you had from somebody you do not trust. That includes a footer that parsers read differently, which could show any values, and a false
  BGZF block size, which hid rows from `tabix`. It no longer rejects pandas' plain copy of a Parquet file, a true file after a wider scan of its model, or an early GWAS-SSF file.
  A new analyst can export only once half of the sites have accepted their key, so that the export verifies with any edition of the charter.
- After a new freeze, a request key with a changed `--region`, `--extract` or `--sites` is an error. **Earlier it could return a scan that lacks
  the added variants or sites,** as it still can for a scan that an earlier release submitted, so give a changed command a new key.
  Simultaneous submissions of one key run a trait once, and a submission that stops halfway names its scans and its key.
- `cofit traits` works after a site has rotated its key.
- **`peer_memory_mb` counts the whole of a request,** and a scan's columns before they are computed. Wide scans are admitted a few at a time,
  padded requests are refused, and a ledger that has such requests is usable. A scan that does not fit says whose limit is too small, where it
  used to start again for ever. No result was wrong.
- **One job no longer blocks others, and every request has a time limit.** Every command leaves a coordinator that cannot read the ledger, and
  `scan wait` outlasts any outage, also with a prefix or behind a firewall. `cofit traits` leaves out a hung site's group after 30 s, and an
  interrupted request ends. Slow admissions do not abort each other, look-ups have slots of their own, queued scans count a lost site's time,
  and a scan moves to the coordinator whose links are steady. No row was wrong, but **a scan that was cancelled and resumed skipped the
  genome-wide checks.** Its notice says that every gateway restarted; submit it again to have the sites compared.
  A scan does not move back to a link that broke within the hour, and a site that is only slow to count its traits is waited for.
  A queued scan is not charged for a fault that another scan has gone on without, and that has ended.

## 0.2.0 (commit 59f3082; protocol 3)

- The documents build into a searchable website, with a FAQ and a glossary.
- `deploy/ledger.sh start` no longer waits for ever when etcd does not answer a transaction.
- A [Python package](../docs/python.md) submits scans and returns their results as tables. `deploy/package.sh` builds a wheel and a tarball.
- A site that reconnects for an amendment or a new key is not taken for one that keeps restarting.
- A gateway no longer keeps every trait that it has parsed, or a buffer of the phenotype file's size for each thread.
- `cofit freeze` and `cofit traits` try again as soon as a site is lost or leaves, instead of waiting for it.
- New disclosure checks replace the Gram matrices: a pair check on keyed digests, an outlier check and, under `strict`, a
  distance check. Every site and the ledger keep the history of scans, so a lost copy is read back.
- A rerun without a privacy group opens a variant only if each group carries it at no site or at three or more.
- Arrays are checked against the panel before they are imputed: frequency, call rate, strand, batches, coverage and males on X.
  Faulty markers are left out, so such an array now gives other dosages. The warnings reach the scans, also through `cofit impute`'s file.
- A store records the panel model that it was imputed from, and `panel_model` in the provenance names those that were used.
  A second release of a panel is recognised although its chromosome is renamed.
- The charter names a disclosure policy, `standard` or `strict`, with approvers and registered covariates. `min_difference`,
  `max_site_share` and `max_leverage` are gone, and privacy groups have five sites unless `min_group_size` says otherwise.
- A scan that fails a check is `held` instead of refused. `cofit scan approve`, `history rebuild` and `history consent` release it.
  A withdrawal removes nobody else, and a lost history is read back from the ledger.
- An analyst's scans run each batch as one job, with one message in each round and one ledger commit. They stay on one
  coordinator. A look-up of up to 10,000 variants has a window of its own, and so does not wait for them.
- A profile round sends each number in the width that it needs, at about 90 bytes a variant instead of 226.
- An idle worker borrows chunks from a busy worker's shard. A metric, the gateway's log and `cofit doctor` name a slow worker.
- A gateway keeps its models, and its workers their designs, while a coordinator restarts.
- `--region`, `--condition` and the export of a small scan fetch only their own variants, with a proof, instead of the whole list.
  Workers run look-ups beside long scans.
- Planning 30 scans takes a gateway of 212,000 people 1.7 GB, and a gateway returns freed memory to the system.
- Waiting scans are checked together, and an analyst's queue runs 32 at once instead of 16.
- The charter keeps its earlier editions, so results outlive members and keys. Nodes follow amendments and rotated keys
  without a restart, and each site accepts an edition with `cofit charter accept` or delegates that to the approvers.
- Sites join, leave and re-impute with `cofit charter add`, `remove` and `reimpute`, which have a `--dry-run`.
  `local up` follows the folders in its data, and `cofit site init` sets a site up.
- Epoch keys combine X25519 with ML-KEM-768, and signed requests expire (`scan submit --expires-in`).
- Only its owner or an approver resumes a cancelled scan, and an approver can cancel a revoked analyst's.
- A killed `cofit key` command leaves a whole key file or none.
- An estimate could be off by slightly more than 1e-6 if one person had an extreme covariate and an outcome that the null model found
  nearly impossible. Such fits now use float64.
- A scan's notices name [a site whose data look wrong](../docs/quality-control.md): a trait's sign or unit, allele frequencies,
  missing calls, Hardy-Weinberg equilibrium, sex against X, or shuffled people. `cofit qc` writes a site's own report.
- `cofit synth --preset diverse` has distant and admixed ancestries, each site's own principal components and
  batches, polygenic traits and wholly fractional dosages. `--site-error SITE:ERROR` plants an error at one site.
- `cofit ledger check`, `repair` and `accept-loss` are new. A damaged entry costs only its own rows, backups are read back,
  and a coordinator that stays up no longer serves a ledger that was rolled back.
- A site that keeps restarting is the one that times out, and the timeout survives a coordinator's restart. A waiting scan
  names the site and the cause. `scan submit` takes `--request-key` and `--name`.
- The audit log is a hash chain, which `cofit audit check` verifies. Nodes take `--log-level`.
- Scans with similar covariates [share their arithmetic](../docs/shared-pass.md), and send narrower numbers. A row's last digit may
  depend on which scans ran with it.
- Logistic scans publish likelihood-ratio p-values, penalised in Firth's rows. `--test wald` gives the
  old ones, which are far too small for rare traits.
- `--site-covar` and `--site-cat-covar` give a covariate its own coefficient at each site. Principal components
  that each site computed alone need them, and get a notice in `--covar`.
- People whose case status the covariates predict exactly, as in a level without cases, are left out with a
  notice. Such a scan used to fail.
- A scan is refused if a shared covariate varies at only one or two sites. A plan no longer holds a sum of high powers.
- A site counts carriers only as far as its dosages vary, so a site that imputed one value for everyone
  no longer lets another site's own estimate be published. A freeze now reads the whole store once.
- A site whose sums are out of range no longer uploads zeros, which revealed the other sites' sum. A site
  that cannot finish a batch says why, instead of waiting for ever.
- Imports no longer halve males' dosages on X in plink2's VCFs, exchange mirrored indels, or take hard calls
  where there is `HDS` or `GP`. They trim alleles, merge files that split the people, and skip odd records.
  [Some stores must be imported again](misread-inputs.md#genotype-stores-that-010-imported).
- A site on another strand or build, and whatever else an import finds doubtful, is stopped or named in the
  notices of each scan concerned. `files` takes patterns, and `exclude` and `exclude_palindromic` leave variants out.
- `cofit import` fails on a path that does not exist, and `--chr` on a region without variants.
- `rint`, `log`, powers and products can stand for a column, `--keep-if` filters people, and `cofit traits`
  lists what can be scanned.
- Phenotype files are read as PLINK, REGENIE and spreadsheets write them, with a covariate file beside them.
  -9 is missing where it is plainly a code, other codes warn or stop the scan, and `recode.txt` declares them.
- A withdrawal is remembered for good, stops the scans that analyse the person, and is read in any common
  encoding. Scans wait for a list that is unreadable, and for a phenotype file that is away or has lost rows
  (`cofit phenotypes confirm`). An edit no longer disturbs a scan that has begun, or its rerun without a group.
- A notice names each site that analyses nobody. `cofit local up` on an existing cluster follows changed genotype files.
- Everything stored or signed has a format version, and 0.1.0's results still export and verify. Its unfinished
  scans stop, and new ones need a new freeze: see [upgrading](../docs/upgrading.md).
- `cofit verify` needs only an export, its sidecar and the charter. The sidecar no longer has the scan's notices.
- Results have the columns `N_CASES`, `CHISQ` and `P`, are rounded before they are signed, and keep the names
  `PAR1` and `PAR2`. In GWAS-SSF, `n` is `N_CALLED`, and `ref_allele` is given only for an aligned list.
- The status, the report and the web page give cases and controls, count estimates apart from withheld rows,
  and warn of extreme inflation. Exporting a scan that never ran fails.

## 0.1.0 (not yet released; protocol 2)

- Logistic (maximum likelihood, with Firth's fallback) and linear scans over masked sums, equal to
  the pooled fit. Site intercepts, categorical covariates, strata, conditioning, offsets, chromosome X.
  Scans that run together share the reading and decoding of the store. Males coded 0/1, and
  dosages from BCF or 16-bit BGEN, take the vector kernels too.
- Import of PGEN, BED, BGEN, VCF and BCF into a lossless store.
- Privacy groups, the carrier gate, and admission against the history of scans. A freeze checks the
  groups' balance, and that genotypes have changed at no site or at three. A withdrawal of consent
  stops the running scans that include that person. Each site's audit log has every verdict.
- Recovery from the loss of any node, reduced site sets, and several coordinators. A site that
  declines has the scan's `--site-timeout` to mend its files, and `scan status` says why it stays out.
  What a scan cannot open without a lost group waits for `scan resume`.
- A ledger in SQLite or replicated PostgreSQL, witnessed by the sites. A member that restarts neither
  votes nor leads until it has been compared with the others.
- A bound on the memory that a peer can make a node hold (`peer_memory_mb`), and fuzzers for the
  files and messages that cofit reads.
- TSV, GWAS-SSF and Parquet exports, `cofit verify`, reports and a live web page.
- Imputation from a pooled model of a reference panel.
- `cofit doctor`, key rotation, Prometheus metrics, and files for Slurm and systemd.
- `cofit demo`, `cofit synth` and `cofit local` (with `--ports`), for trying it all on one machine.

Archives and ledgers that were written under protocol 1 cannot be read. A gateway then only warns, and starts with no
history of scans, so do not carry a consortium with real data across.
