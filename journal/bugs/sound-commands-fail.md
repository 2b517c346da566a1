# Sound commands fail or mislead

**Status.** Open.

**Found by.** An outside test of the analyst's commands.

**How it showed.** Each of these takes only plain use.

| what happened | cause |
|---|---|
| A scan named `202701101502` could not be found. | `is_whole_id` takes twelve digits for an id. |
| `study export` failed for a complete study with a fit. | `export_all` counts the fit as a failure. |
| `verify` rejected a sound export from a pipe. | It opens its file twice. |
| Adding the advised `--no-site-intercepts` under the same key returned the failed scan. | `asks_the_same_as` ignores that option. |
| After `2>&1 \| head -1`, exports and reports exited with 101, half written. | Notices use `eprintln!`, which panics. |
| `scan results` wrote plain text to `.xlsx`, `.csv` and `.zst`, and an interrupted export left its draft. | Unknown extensions mean TSV. |
| `history consent` took no scan's name. | It knows only ids. |
| Closing the terminal of `cofit demo` left 31 processes. | It handles only Ctrl-C. |
| In Python, `submit(by=...)` submitted and then raised `KeyError`, `sites=[]` scanned all sites, and tables called the stratum `+` `'+`. | The package expects one scan, drops empty lists, and keeps the guard for spreadsheets. |
| `--by` could not be submitted during an outage under `reduce`. | Its dry run is never reduced. |
| A fit that timed out said that the tests of heterogeneity were refused. | Both share one message. |
| Without the variant list, `qc --reversed` wrote only comments. | It has no names to write. |
| `meta` wrote no `P`, so PLINK's `--clump` refused its table. | It has only `LOG10P`. |

**Cause.** The table gives each one, from reading.

**Fix.** None has been tried in the program. Each is a small change of its own.

## Known issue: Smaller broken promises, rank 24

**A request key can return the wrong answer to a repeat.** A failed scan is returned although `--no-site-intercepts` was added.

**Meanwhile.** Use a new key.

**Shown by.** `test_a_key_does_not_return_the_scan_that_an_added_option_should_mend`

## Known issue: Smaller broken promises, rank 26

**Some sound commands fail:** `study export` of a study with a fit, `verify` from a pipe, and any command with a name of twelve digits. A closed standard error crashes an export, and `scan results` writes plain text to a file named `.xlsx`.

**Meanwhile.** Use plain files and names with a letter, and send standard error to a file.

**Shown by.** `test_a_complete_study_with_a_fit_is_exported`, `test_a_sound_export_is_verified_from_a_pipe`, `test_a_scan_is_found_by_a_name_of_twelve_digits`, `test_a_closed_standard_error_causes_no_crash`, `test_no_plain_text_is_written_under_a_workbooks_name`

## Known issue: Smaller broken promises, rank 28

**In Python, `sites=[]` scans all sites, and `submit(by=...)` raises `KeyError` after it has submitted.**

**Meanwhile.** Check that the list has a site, and use `submit_by`.

**Shown by.** `test_an_empty_list_of_sites_does_not_scan_them_all`, `test_strata_are_not_submitted_by_a_call_that_then_crashes`

## Known issue: Smaller broken promises, rank 75

**Some commands mislead in small ways.** `history consent` takes no scan's name, and closing the terminal of `cofit demo` leaves its nodes running.

**Meanwhile.** Consent by the scan's id, and stop the demo with Ctrl-C.

**Shown by.** `test_a_site_consents_to_a_scan_by_its_name`
