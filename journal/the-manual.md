# A manual that a newcomer can read

## The problem

The manual of 0.4.0 was held to a number of words, and met it by dropping subjects and examples while it kept every exception. One cell of the disclosure rules had 113 words.
Somebody who wrote a trial paper from it understood the rules for rows only by experiment, and followed a page on joining that lacked two steps. That cost 50 needless holds.

## The options

| option | verdict |
|---|---|
| Cut the exceptions, and keep the limit. | Rejected. Nearly every clause recorded a fault that some file or outage had really caused, and a reader who meets that fault needs it. |
| Generate the exceptions from the code, as the settings are. | Not done. The doc comments of the import's tests are one line each, so the prose would have moved into `genotypes` and `core`, where each edit rebuilds most of the workspace. A test now checks instead that the references name every test of the import and every rule for rows. It found one missing, `unrecorded`. |
| **Separate tasks from references, and let the words grow.** | Chosen. |

A task page has a goal, commands, their output and a table of failures. A reference has one section for each rule, and says first what the rule prevents.

| was | is |
|---|---|
| `preparing-data` | a task, and the reference `input-rules` |
| `operating`, for three kinds of reader | `operating`, `running-a-site` and `charter` |
| `ledger` and `backups`, which overlapped | `ledger` for space and databases, and `backups` for all recovery |
| `disclosure` and `held-scans`, which overlapped | the rules in the first, and what each role does in the second |
| restrictions on options, over three pages | one table in `models` |

The pages of `docs/` had 31,100 words at 0.4.0, 45,800 with this release's features, and 51,100 after the rewrite. So plain sentences and output cost about 12%, and three more pages. The aim of about twelve task pages is missed: there are about twenty.

## Keeping the examples true

The tests already ran the pages' commands, but nothing compared the output that a page shows. `tests/e2e/printed.py` now does. It ignores numbers and ids, which change with the data and from run to run, so it catches a reworded message and not a changed count.

The new page on data takes 0.7 s to run, since it needs no cluster. The others extend clusters that the tests already started.

## What running them found

- A site that joins must consent to `changes` as well as to the freeze, and an approver must then rebuild. Without that, every repeat is held. The guide now runs those steps and the repeat.
- `cofit doctor` pointed at a section on upgrades that no longer existed. The test of the source's references checks only that a page exists.
- `charter init` named only the rule of 20 carriers, from which a reader concluded that no commoner variant is withheld.
- The page on imputation, which no test ran, told the organiser to edit the charter by hand, which the page on the charter forbids.
- After a rollback, `cofit local up` stops its nodes again, so `accept-loss` cannot simply follow it. The page starts them one by one.

## What is left

The protocol and the shared pass are still dense, and are written for developers. No test runs the options' table. It comes from the refusals in the code, and dry runs of all 78 pairs of 13 options once refused no pair that the page does not name.
