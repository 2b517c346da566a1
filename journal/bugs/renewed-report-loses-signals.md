# Renewing a study's report emptied its signals

**Status.** Fixed.

**Found by.** An outside test of the analyst's commands.

**How it showed.** After a site had joined, a repeated `study report --stepwise --coloc` replaced `signals.tsv` and `coloc.tsv` with empty tables, and
then failed. No search could read the conditional scans back. A colleague's search failed after any new freeze.

**Cause.** The coordinator checked a request's sites against the present charter before it looked for the request's key. The report wrote
whatever it had. Request keys belong to one analyst, so a colleague's search had to submit new steps.

**Fix.** The coordinator checks only the requests that are new. A search that can submit nothing reads the steps of any analyst that ask
the same, and takes a failed step's last attempt as final. `crates/cofit/src/fuller_table.rs` keeps `study report`, `scan loci` and `scan coloc`
from replacing a table that has more rows or credible sets of a scan which the new run lacks in part.

**Cost.** A search on an earlier freeze lists the scans once for each round of steps that its analyst did not submit. An unfinished run that
would lose rows needs another `--out`.

**Test.** `tests/e2e/test_after_changes.py`, and the unit test in `fuller_table.rs`.
