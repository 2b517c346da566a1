# A label in Excel's Windows encoding escapes its rule

**Status.** Fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** `Don’t know` did not match its rule `=NA` at one site, and those people passed a filter. `N` was 1,115 for 1,032.

**Cause.** Bytes that were not UTF-8 were read as Latin-1, which has control characters where Windows has quotes and dashes.

**Fix.** They are read as Windows-1252, by `encoding_rs`. Another code page would fail in the same way, so a column of such a file also stops if a rule with other characters than ASCII matches nothing while such a label has no rule.

**Cost.** None was measured.

**Test.** `a_rule_meets_its_label_in_windows_1252_or_stops_the_column` in `crates/phenotypes/tests/readings.rs`.
