# Lost lines go unnoticed after a new import

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** A phenotype file that was cut short is analysed.

**Cause.** The site remembered a flag for each position in the list of samples, which meant nothing once that list
changed.

**Fix.** It remembers the ids of the files' lines, and matches them to the present samples. That also covers renamed
samples, and newly genotyped people whose lines were there before.

**Cost.** `history_dir/inputs/listed` is in format 2, and holds ids but no participant's value. Format 1 is still obeyed
while the samples are the same, and is replaced at the first reading. The larger record's cost in time was not measured.

**Test.** `tests/e2e/test_doubtful_phenotypes.py::test_lines_that_are_lost_during_a_new_import_are_noticed`, and
`crates/phenotypes/tests/files.rs`.
