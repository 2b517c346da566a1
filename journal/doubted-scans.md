# Keeping wrong rows from passing for sound

**The problem.** [The checks after a scan](site-errors.md) could name a site with exchanged cases, and every command still used the rows. The web page likewise
forgot that a scan can be retired, cancelled or reduced. Published rows never change, so the remedy has to lie with the readers.

## Where the verdict lives

- *A new state, such as `failed`.* Rejected unbuilt. The scan has all its rows, and retirement, backups and `scan wait` rely on `complete`.
- *A new field in the sites' record and the ledger's event.* Rejected unbuilt. The scans of earlier releases have only the notice, and those are the ones that people have exported.
- *Built:* each error has a fixed phrase, which its check puts into the verdict and the coordinator looks for in the notices. No stored format changes, and earlier scans are covered.
  A test holds the phrases of 0.5.0.

`ScanStatus::rows` turns that and the rest of a status into one enum. The refusal is in `ScanReader::over`, which every reader of whole scans calls, so a new command is safe by default.
Verification, retirement, the check for a last copy, `scan withheld` and a scan's own web page opt out with `despite_checks`. So does [a search's step](bugs/search-uses-doubted-steps.md) that has no new finding.

## Which notices count

| notice | counts | why |
|---|---|---|
| reversed trait, shuffled people, sex against X, swapped alleles, Hardy-Weinberg | yes | The data are wrong, and [756 clean scans](site-errors.md#false-alarms-and-power) gave no such verdict. |
| a conditioning variant that a site has set aside | yes | The rows are not those of the model that was asked for. |
| many missing calls | no | Merged arrays have them, and the rows are right for the calls that exist. |
| extreme inflation, own components under another name, a swamped pool | no | The rows are the exact fit of the model that was asked for, and a region in strong linkage is inflated too. |

**A wrong guess.** The comparison of sexes with X was first taken as it was. A sound test cohort with 15 linked variants on X then had every scan doubted, since a third of one site's women were homozygous at nearly all of them.
A male never looks female, so that check now reports an error only if every label has many females, and otherwise gives a plain notice.

## Later scans of the same data

Only a genome-wide scan can find a reversed trait. A look-up of the same trait a minute later had no notice at all. So a site keeps each finding under a keyed digest of its genotypes and of the trait's whole column.
A digest of the analysed people was rejected: whether the finding came back would then tell an analyst whether a filter removes anybody at that site.
A scan in which the site clearly has the published effects is exempt, and one of everybody deletes the finding, since the other sites may have been the wrong ones.

Scans that ended before the finding keep their outcome, which is `partial` for a region. Marking them would need the sites to say whether their data had changed in between.

## The confirmation

`cofit phenotypes confirm` was not reused, since an operator runs that for other reasons and would waive these findings unseen. `cofit qc --confirm` names one scan.
It does not lift the doubt from that scan, which would need a new signed record from a single site. The analyst repeats the scan or names it.
