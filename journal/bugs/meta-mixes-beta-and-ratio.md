# `meta` misread a file with both `beta` and `odds_ratio`

**Status.** Fixed.

**Found by.** An outside test with other tools' files.

**How it showed.** A ratio's interval was taken for `beta`'s, and all 600 rows were wrong, by up to 19% in `SE`. A file with an empty `beta` was refused. Ratios under `BETA`, and a ratio's `SE`, passed.

**Cause.** The header alone chose the scale, and nothing compared a row with its own p-value.

**Fix.** Each row chooses its column, and an interval has the scale on which it is centred. A file is refused if most rows, or a run of them, contradict their p-values.
A file without any is compared with the other inputs instead.

**Cost.** Each row's p-value is parsed.

**Test.** `test_each_row_has_its_effect_and_its_interval_on_either_scale` and `test_a_file_that_would_give_wrong_rows_is_refused` in `tests/e2e/test_meta.py`.
