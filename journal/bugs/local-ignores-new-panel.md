# `local up` ignores a replaced panel

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** After the panel was replaced, `local up` succeeded, and scans used dosages from the earlier one.

**Cause.** The charter pins the model, and the custodian reads the panel only when the model is lost.

**Fix.** `local up` notes a digest of the panel and its map. If that changes, it builds the model again in a scratch folder, and stops unless it is the pinned one. Each start thus reads the panel once, and an earlier release's cluster builds one model.

**Test.** `test_a_replaced_panel_stops_the_start_and_a_recompressed_one_does_not`.
