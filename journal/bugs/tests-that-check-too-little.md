# Some tests check less than they seem to

**Status.** Open.

**Found by.** A review of the tests.

**How it showed.** These gaps remain:

- Each fuzzing target has had at most five minutes since 0.2.0.
- The 100,000 simulated schedules were not run again after their fixes ([20,000 fresh ones were](../simulation-runs.md#after-the-shared-pass-saved-rounds-and-relays)), and one of them did not replay.
- The simulation's upgrades give up every scan of 0.1.0, so they cannot notice one that wrongly fails to enter the history. Only
  `test_nothing_is_admitted_until_a_rebuild_carries_the_history_over` checks that, and without faults.
- The oracle does not know every rule that withholds a variant. It knows none that depends on an earlier scan.
- Without data checksums, the ledger's Rust tests damage only the bodies of PostgreSQL's entries.

**Cause.** The program changed and the tests did not.

**Fix.** Those gaps have none yet, and the review's other finds are closed.
Damage on PostgreSQL is now made to real pages, and the generator draws variants with huge estimates again.
The test of a hung read during admission now uses a file system that hangs, in place of a named pipe. After `--sites`, the
fault tests' checker excuses only the withheld rows that the carrier filter documents: those that one or two uninvited sites hold.

The numpy reference no longer stops on a saddle point of Firth's objective. The `pooled` tests excuse at most six rows of a scan for having two ends,
and at most one for every eight of Firth's. The cases with heavy tails check four estimates each against brglm2, and that brglm2 ends elsewhere on the row that has none.
A row that was thought to have lost its estimate wrongly [has two ends](../firth.md#steps-of-different-lengths).

Six of the [seven surviving mutants](../mutation-testing.md#the-37-that-are-left) are killed, and the seventh is equivalent. These tests close
further gaps. Each of the first seven was seen to fail with its defence removed.

| the gap | the test |
|---|---|
| The test of rows after a cancel can miss its race. | `a_cancel_is_not_confirmed_while_rows_await_their_witnesses`, in virtual time |
| No attack falsified the signature in a cancel. | `a_cancel_with_another_analysts_signature_stops_a_scan` and `the_owners_cancel_is_turned_into_a_later_resume` |
| No attack falsified a site's withdrawals. | `a_falsified_copy_of_the_withdrawals_neither_adds_nor_removes_one` |
| The attacks on scan groups altered only one kind of total. | `every_total_of_a_scan_group_is_checked_at_both_ends` |
| No Rust test ran PostgreSQL without data checksums. | `in_the_bodies_of_a_postgres_without_data_checksums` |
| The rollback note under a wrong clock was not tested on PostgreSQL. | `a_note_of_a_rollback_counts_after_the_clock_of_postgres_is_set_back` |
| A pattern with a missing file was not tested on running gateways. | `test_a_gateway_keeps_its_store_while_one_file_of_its_pattern_is_away` |
| The test of a rare trait's sharing needed six cases instead of three, once every column had an outlier check. | `a_trait_with_only_three_cases_needs_just_an_approval` |

**Cost.** None so far.

**Test.** None can exist: this is a fault of the tests themselves.

A review of the tests that changed after 0.3.0 found three that cover less. The fork in `test_disasters.py` is now unpublished, so no test takes a revocation or a running scan through a published one. `test_strands.py` no longer has a wholly flipped site among diverse ancestries. `second_read.rs` shows only that the slack is finite.

Later reviews found these weaker than before:

- `same_bits.rs` compares real-valued sums only as a subset.
- `test_an_earlier_acceptance_does_not_give_up_a_later_history` passes over a brief first refusal that offers no `--keep`.
- `test_a_coordinator_is_replaced_without_a_restart_or_a_new_file` passes if the client never reaches the removed coordinator. No test has a synchronous former primary.
- The fault tests' client no longer requires a partial export to be an exact prefix of the ledger.
- The replication model voids a history by its generation alone.
- `false_claims.rs` has all sites object to false ends of chromosomes. The test that it replaced showed that one suffices.
- `test_lost_time.py` accepts any exit status of `scan list` during an outage.
- The test of Cox plans' memory has 12,000 people instead of 60,000, since the full size timed out under load.
- The test of leaving sites waits for the coordinator's switch of keys, and that of unreadable withdrawals waits 3 s. Neither covers the other order.
- The frozen coordinator's test starts the other coordinator only after the freeze, and has no bound on time.
- The test of Y with cohorts of one sex no longer has both traits in one history.
- Three tests of changes that [no signature vouches for](../../docs/limits.md#changes-that-no-signature-vouches-for) check the advice, and no longer expect recovery without it.

Three more gaps are closed. Seven planted bugs no longer applied, and were planted again; the tests then caught all 19.
`a_lead_that_stays_associated_given_its_substitute_stops_the_search` and `test_two_tests_of_heterogeneity_do_not_differ_by_one_sites_term` reach two rules that had no test, and each failed without its rule.

A reading of every changed test found more. These are strict again, and the program passed each:

| test | what it requires again |
|---|---|
| `serves` in `witnesses.rs` | The confirmed list is given or refused together with the known scans. One call asks only for the latter, since most disks hang there. |
| the paused coordinator in `witnesses.rs` | It also has an unpublished entry. |
| `a_coordinator_whose_full_disk_cannot_take_anothers_entries_serves_nothing` | A full disk beside a rival means a refusal. It replaces a check of a mechanism that is gone. |
| `a_falsified_copy_of_the_withdrawals_neither_adds_nor_removes_one` | A site sends its withdrawals again after an empty copy, and beside an unreadable part. |
| `test_a_scan_can_be_cancelled_while_a_removal_waits` | The removal is published before the cancel. |
| the fault tests' checker | An unconfirmed status fails its command, and is never that of a complete scan. |
| `test_codes.py` | The cohort that first showed [the slow climb](one-variant-takes-minutes.md) ends early. |
| `test_two_coordinators_say_why_a_scan_waits_while_most_sites_are_away` | It was deleted while [its bug](outage-blocks-complete-scans.md) was open, and is expected to fail. |

These still accept more than in 0.3.0:

| test | what it accepts | why |
|---|---|---|
| `Cluster.scan_status` and the fault tests' client | an unconfirmed status, though the former asks again unless it names absent sites | Many callers stop most sites, and a sound but overloaded cluster can miss the five seconds for a round. `test_unconfirmed.py` and `test_replaced_coordinator.py` require each answer where it is certain. |
| the simulated approver | a pair hold against a scan whose further sites have all left | The program [now holds those](sites-that-leave-together.md). |
| `plink2_multiallelic`, `uncalled_males` and `heterozygous_males_in_a_pgen` | a declared `strand` | plink2's bare calls [show no strand](plink-forces-ref-without-trace.md). `plink2_called` imports hard calls with no declaration. |
| the upgrade tests | a held scan that is queued for a while | The sites check an earlier release's holds again. It must be held once more, with the same counts. |
| the callers of `separate_charters` | no amendment between a restart of all nodes and their election | Locking a site out then meets [an open bug](restart-needs-every-site.md), depending on timing. |
| `restore_ref` in `tests/e2e/cohorts.py` | a forced REF whose trace a VCF has removed | Its sound PGEN would otherwise [need a declared `strand`](plink-forces-ref-without-trace.md). |

**Expected failures that could pass or hang by chance.** A second reader ran the replaced ones twelve times each on an overloaded machine.

| test | fault | now |
|---|---|---|
| the log at a full site | It killed a third site, at times before the restarted one counted again. Every submission then waited a minute, in at least one run of twelve. | It kills nobody, waits until the full site has caught up, and counts entries. |
| a tie in the vote | One variant that any site's secret limits set aside would have made it pass. | No reversed variant may have a reversing site's calls. |
| rows that only standbys have | A sixth site stands in for a slow keeper, and then serves the rows. | It is not strict. |
| a replaced coordinator | An export that timed out counted as a refusal. | It takes three failures in a row. |
| those that use `estimates` | A site that was silent for a minute ended the scan without rows, which counts as right. | The timeout is an hour. |

Only the first was seen, and the others come from reading. The test of a further covariate depends on secret noise, but held 11 to 19 of its 30 scans, and passes only with none or all.

## Known issue: Smaller broken promises, rank 90

**Some tests check less than they seem to.** The newer code has had little fuzzing.

**Meanwhile.** Nothing.

**Shown by.** none
