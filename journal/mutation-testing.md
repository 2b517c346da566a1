# Which bugs would the tests miss?

## The problem

The simulation's checkers had been tried only on bugs planted around the nodes. A review of release 0.1.0 planted bugs in the
nodes themselves, and eight survived, among them all three in the witnessing on which durability rests.

## Planted bugs

`tests/mutation/planted/` keeps those eight and five more as patches. `planted.py` applies each, and requires a named test to fail with a named
message. Two survived the first version of the new checkers:

- **One witness is enough.** The checker looked at replies to the analyst, and by then three sites had always caught up. It now
  also looks at every raise of the watermark, and a new fault cuts off most sites.
- **An unreadable withdrawal list is ignored.** Failing reads are now aimed at running batches, but that was not enough: the gateway
  also reads the list before each upload, so the patch has to remove both checks.

## Mutants

| way | cost |
|---|---|
| `cargo-mutants` | It builds once for each mutant, and a change in `masking` rebuilds nearly every crate. It was ruled out on paper. |
| **all mutants in one build, chosen by an environment variable** | Chosen. One build took 3 minutes, and 150 mutants then took about 20, three at a time. |

`tests/mutation/run.py` forces a condition to be true or false, or deletes a statement. It does not change arithmetic or return values.
It drew 30 mutants from each area with seed 0, before scans were run in groups.

The first pass used the Rust tests and 60 schedules, and gave each mutant a minute of those that reach it. Some survivors then faced
the one or two Python test files that were most likely to kill them, and not the whole suite. Then tests were added.

| area | mutants | drawn | killed in the first pass | by existing Python tests | by new tests | left |
|---|---|---|---|---|---|---|
| witnesses | 97 | 30 | 10 | 1 | 7 | 12 |
| the client's verification | 121 | 30 | 16 | 3 | 7 | 4 |
| masking | 154 | 30 | 24 | 0 | 4 | 2 |
| ledger | 447 | 30 | 17 | 1 | 4 | 8 |
| coordinator | 922 | 30 | 13 | 3 | 3 | 11 |
| all | 1,741 | 150 | 80 (53%) | 8 | 25 | 37 |

So 113 of 150 are killed, or 75%. The new tests were written for this sample, so a fresh sample would score lower. A test that hung counts as a kill.

The worst gaps were in the witnesses. Nothing failed if the sites' positions were not sorted before the middle one was taken, or if a
site's invented position counted. Random schedules hide such bugs, because all sites catch up within milliseconds. Scripted sites
(`testing/attacks/tests/protocol/witnesses.rs`) now hold each case still. Also, no Rust test had a coordinator show another scan's snapshot,
a renamed variant list, or a batch with only one group's signatures.

## The 37 that are left

| how many | why they survive |
|---|---|
| 13 | They change only the amount of work: a wake-up that a poll covers, a position announced or checked more often, a repeated write or query, a smaller window, a new epoch for each job, an uneven share of scans. |
| 6 | They change only a log line, or the wording or order of a message. |
| 3 | They are equivalent: another check or the enclosing loop has the same effect, or the branch needs a system without `/proc`. |
| 2 | They remove a limit that no test reaches, on cached freezes and on jobs in flight. |
| 1 | It leaves a mask's buffer unwiped, which no test can see. |
| 5 | A test covers the behaviour, but was not run on the mutant: the panel model in the provenance (`test_faulty_arrays.py`), a stored approval and a released hold (`test_approvals.py`), a history restored from the ledger (`test_history.py`), and variants that a scan did not ask for (the simulation, since). |
| 7 | They were gaps in the tests, which are listed below. |

Each of the first six was planted again, and the test beside it then failed.

| the mutant | the test that kills it |
|---|---|
| A site's report is lost if it arrives while the ledger fails during the check of another. | `a_report_that_arrives_while_the_check_of_another_fails_is_not_forgotten` |
| A removed site's last report still counts towards the witnesses. | `a_removed_site_is_no_longer_a_witness` |
| A coordinator does not announce its position again under its new key. | `a_coordinator_signs_an_unchanged_position_again_with_its_new_key` |
| Any I/O error of SQLite is reported as a full disk. | `only_a_lack_of_room_is_reported_as_a_full_disk` |
| `doctor` does not warn of asynchronous replicas when the ledger's URL names one host. | `test_the_last_replica_can_be_backed_up` |
| A scan that has stopped stays registered with the batch scheduler. | `a_pass_does_not_wait_for_a_scan_that_has_ended_in_its_admission` |
| An unfinished scan of release 0.1.0 is put forward for admission. | None can, since it is equivalent. A scan is put forward only by a driver that has read the same freeze, and a freeze of 0.1.0 cannot be read. |
