# Two tests of input files checked too little

**Status.** Fixed.

**Found by.** An outside test of the fixes to input files.

**How it showed.** The test that an unfinished scan names an earlier store passed without that notice. The test of array
calls without ALT tried only rare markers.

**Cause.** The first accepted any notice that advised a new submission. The second left out the markers that are rightly
imputed as failed probes.

**Fix.** The first now requires the notice, and is skipped if the checks that give it ran out of time. A further test
tries every tenth marker, and requires that each replaced one is far from the panel's frequency and is counted in a
warning.

**Cost.** None.

**Test.** `test_its_unfinished_scans_name_a_store_whose_files_are_gone` and
`test_no_call_without_alt_is_replaced_in_silence`.
