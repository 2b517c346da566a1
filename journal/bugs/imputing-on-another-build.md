# A site that imputes on another build adds nothing

**Status.** Fixed.

**Found by.** An outside test of imputation.

**How it showed.** It is named in `SITES`, and has no dosage in any row.

**Cause.** Nothing compared the model with the variant list.

**Fix.** The gateway and `cofit local up` do so, with the import's tests for matches by chance and for gaps. A chromosome on
another build is left out with a notice, and the site stops if nothing is left. [The design](../coverage-checks.md) has the
limits.

**Cost.** The gateway reads the model a few more times before it imputes. The time was not measured.

**Test.** `test_a_panel_on_another_build_than_the_list_stops_the_site` and
`test_a_chromosome_on_another_build_is_left_out_with_a_notice` in `tests/e2e/test_array_coverage.py`.
