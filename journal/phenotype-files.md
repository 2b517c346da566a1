# Files that people edit, and what their values mean

**The problem.** Release 0.1.0 trusted the phenotype file and the withdrawal list to be whole and plain at every moment. One Latin-1
byte made the list unreadable, and an unreadable list counted as unchanged. A half-copied phenotype file was scanned in silence, and
one that was away for two seconds failed every queued scan. It also read -9 as a value, and fitted a 0/1 trait with a few codes by
least squares.

## Noticing a file that is not whole

| option | why not |
|---|---|
| Wait until the file's modification time is old enough. | A copy that was interrupted stays short for ever. |
| Remember the number of lines. | Lines that were added hide lines that were lost. |
| Remember every line's id. | Correcting `600` to `0600` would count as a loss, and need a confirmation. |
| Remember which genotyped samples have a line. | **Chosen.** It is one flag for each sample, and a correction only gains. |

The record is in `history_dir`, so it outlives an emptied state directory. A confirmation names the digest of the files' bytes, so it
cannot confirm a later accident, and the command needs neither the store nor a running gateway. A file that was short from the start
has no record to be compared with, and gets a warning instead.

My first version also waited on a duplicate id, because a person with two lines matched neither. Two existing tests then hung.
Copying cannot cause a duplicate, so it fails the scan, as before.

## Withdrawals

The site remembers the list's entries rather than the samples that they matched, so an entry still applies after a new import. It
numbers them by the edit that added them. A site that has lost its copy of a scan's columns can then try the earlier states of the
list, and tell a withdrawal, which ends the scan, from an edit, which can be undone. An entry that was read while half written is
remembered too. That errs towards leaving somebody out, and the guide says how to undo it.

At first the list was read only before and after each batch, so the remaining rounds of a batch in flight still went out. It is now
read before every upload, in the one place through which all uploads pass. Any new entry makes the job decline, and the job that
replaces it finds out whether its scan is affected. A scan that is not affected loses half a second and its batches in flight, and
in return no kind of job needs a check of its own.

## Reruns

A rerun without a lost group is admitted anew, and at first it read the files as they were then. An edit at one site passed the pair
check, because the lost group's sites differ too, so one complete scan could hold rows on two versions of a trait. Starting the
rerun from the first plan's columns would have needed that plan in two more messages, and a second way to make columns. The site
keeps a copy of its table instead, once for all the scans that share it, and only for scans that may be rerun.

## Declaring codes

An analyst's option for 1/2 coding fails when sites differ: a site that has only 1s could mean either. A gateway setting needs a
restart, and covers only that case. `recode.txt` is each site's own, is read with the phenotypes, and is the one remedy for 1/2
coding, for other codes, and for a -9 that is a value.

-9 is corrected because PLINK defines it, and other codes only warn. The thresholds in `missing_codes.rs` and `coding.rs` were chosen
by judgement, and checked on the synthetic distributions in their tests. They were not measured on real cohorts.

## Expressions and filters

`--keep-if` lets an analyst narrow a scan to one person, so any error or notice before admission would read that person's record.
The family, the levels and the notices are therefore settled on all genotyped people. The price is that a rare level fails a scan even
if the filter would have removed it. `log(x*y)` is rejected although each part is allowed, because it is a sum of columns.

`cofit traits` sums exact counts and rounds the total, because rounding at each of 14 sites first could be off by 70. The sites see the
exact total, so a column at fewer than three sites is rounded first. The counts ignore withdrawals, or two lists would show the sites
every binary trait of a person who withdrew between them.

## Codes that no list has

The test for codes knew only usual ones, such as -9 and 999, and the comparison between sites sees only what 1% of a site's people have. So a height of 0 for one person in 200 was read as a value, and we had called that a limit.
It is not: several people with the same number, far beyond all others, are no outliers. Such a least or greatest value now counts as a code if the gap to the rest is two standard deviations, and exceeds the span of the nearest twenty distinct values.

A gap in standard deviations alone, as for the usual codes, is common in long tails. Values that over 2% share are left out, since the ranks of a trait that is mostly zero have such a gap, as does an age that is 0 for those without the event.

We tried the rule in numpy on 300 columns each of ten shapes, with 300 to 30,000 people. A code was given to one person in 200, or to three.

| column | false alarms | 0 found | 555 found |
|---|---|---|---|
| BMI, height, blood pressure, age | 0 | 300 | 300 |
| cholesterol from 1.5 up | 0 | 67 | 300 |
| a lognormal assay, counts, Student's t, all of which have true zeros | 0 | 0 | 298 to 300 |
| a Pareto tail with two digits | 0 | 0 | 145 |
| incomes with one digit | 30 | | |

A false alarm costs one line in `recode.txt`. Of two unusual codes on one side, the nearer hides the farther.
