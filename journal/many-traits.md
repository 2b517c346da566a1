# Many traits, a long history and repeated models

A data freeze brings a thousand traits. At e75d93ed their cost grew faster than their number, and a look-up of a known model repeated
its null fit.

Every figure is one run on a machine of 32 cores with a load average of 100 to 250. Trust rounds and CPU time more than seconds. The newer
program also has a faster pass, and the changes below were not timed one by one, except in rounds.

## Figures

`bench/many_scans.py` has five sites, 5,000 people, 2,000 variants and six unregistered covariates. Each wave follows the one before.

| traits | submitted, s | ended, s | gateways' CPU a scan, ms | coordinator's, ms |
|---|---|---|---|---|
| 30, e75d93ed | 1.5 | 9.2 | 235 | 32 |
| 300, e75d93ed | 24.1 | 94.9 | 267 | 35 |
| 1,000, e75d93ed | 85.0 | 360.2 | 435 | 62 |
| 30, now | 0.0 | 6.3 | 232 | 23 |
| 300, now | 0.3 | 50.0 | 211 | 29 |
| 1,000, now | 0.8 | 156.9 | 244 | 45 |

Scans are admitted 64 at a time, when one of them gets a slot. Such a job takes about a second, and the rest of the time is the scans' own.

The slowest `scan list` during the last wave took 4.6 s at e75d93ed, and 2.6 s with sixteen reads at once. It now reads the database only for running scans.
In a wave of 1,000 by itself, under a lighter load, it then took 0.55 s, and the wave 90 s.

| `bench/admission.py`, thirty scans | e75d93ed | now |
|---|---|---|
| rounds of admission at 9 sites | 30 | 21 |
| at 30 sites | 40 | 24 |
| rounds of the last plan, for a new model | 19 | 22 |
| for a repeated model | 19 | 3 |

| `bench/look_up.py --variants 200000`, median and slowest of twenty | e75d93ed | now |
|---|---|---|
| a new model | 9.8 and 18.8 s | 9.1 and 12.2 s |
| an admitted model | 9.4 and 17.9 s | 7.2 and 9.7 s |

## What was built

**One commit for up to 256 submissions.** Each claims a numbered place, so that two coordinators cannot both accept one request key.

- Giving each entry its own place fails: if a rival takes the first place, the others are stored without a comparison.
- One event for all would give them one sequence number, which orders scans and chooses their keepers.
- So only the first claims a place, and each other one counts only directly after its predecessor.

**A file's digest is reused while its inode and times stand.** Two writes in one clock tick leave the same times. Git compares them with
the wall clock, which a file server need not share. We read the file once more, two seconds after first seeing those times. Tables over
128 MiB used to be parsed for every job, and now stay for a minute after their last use. Each line has a mark at every 32nd cell, because
walking to a late column was the largest part of a gateway's profile at 330 traits.

**The history is screened.** One round adds, for each entry, the bits that its pairs with all new columns lack. Only entries with a total
above zero are compared one by one. A flag for each site would be shorter, but would show whether two columns are alike at the same
sites. The sum is a function of totals that the check opens anyway. Products of sets of people now count bits.

**Fewer rounds.** A gather takes one round if its messages fit slots of an agreed size, up to 64 KiB in all. Above that it takes two, which
explains the three further rounds at 30 sites. The history's lock takes one round unless it is contended. No check shares a round
with totals that it guards. Our first slots were too small for thirty scans, which two tests of equal rounds caught.

**A null fit is reused** if every site has its id under its present columns, recipe, site set, genotypes and charter. Asking only whether each
site has *some* fit would be wrong, since they could come from different states of the others' files. Admission runs in full.

**A lone look-up** waits for no other scan's admission, and fits its hard rows in its first job.

## What is still missed

- **Look-ups take over 3 s.** An admitted model needs about 19 rounds of admission, 3 of its plan, up to 30 of its batches and 4 of quality control.
  Submitting and exporting take a second each. Every second Newton-Raphson round only counts the sites that are out of range.
  Look-ups during the week were not timed.
- **The history still costs more as it grows.** A lone scan cost the gateways 0.6 s of CPU after 30 others and 1.2 s after 1,332, against 0.6 and
  1.5 s at e75d93ed. At three sites of 1,500 people in all, a job of 64 scans took 0.3 s at first and 1.8 s after 5,400, where we stopped.
  The Cholesky factor of the distinct sets of people is read and written whole by each job. Scans of the same people
  have entries that no screen removes. The coordinator also walks all scans at every change.
- **An analyst still runs 32 scans at once,** so 1,000 read the genotypes 32 times. More needs the sites to report their memory, and larger limits
  on contexts and members of a job.

The last two were taken further in [the cost of a long history](long-history.md) and [slots](slots.md).
