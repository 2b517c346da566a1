# The example workflow took study 1.10 for 1.1

**Status.** Fixed.

**Found by.** An outside test of the answers.

**How it showed.** The second study ran no scan, and left the first study's results.

**Cause.** Snakemake parses a value on its command line as a number where it can.

**Fix.** The workflow rejects a study that is not text.

**Cost.** A study's name must not look like a number.

**Test.** `test_the_workflow_rejects_a_study_that_was_read_as_a_number` in `tests/e2e/test_python.py`.
