# A run of refused variants stops a scan

**Status.** Open.

**Found by.** Reading the code. No input is known to cause it.

**How it showed.** In a test of the schedule, a faulty region ended the scan, and the sound variants in the jobs that were still being halved got no rows.

**Cause.** A scan [stopped after 32 refusals in a row](../hard-rows.md#failing-variants), however little was left.

**Fix.** In part. The scan now tries every remaining variant alone if at most 8,192 are left, or 512 if none of its jobs has succeeded.

With more it still stops. A job fails if any of its variants does, so one sound variant among faulty ones is found only by trying each alone. That takes three seconds, sixteen at a time,
or three weeks for ten million variants. A site that gets everything wrong would go unreported for as long.

**Cost.** By the same arithmetic, a site that begins to fail near a scan's end is reported up to half an hour later.

**Test.** `a_faulty_region_costs_a_long_scan_no_other_row` and `a_run_of_faulty_variants_leaves_the_sound_ones_among_them_their_rows` in `crates/coordinator` pass.
`a_sound_variant_among_ten_thousand_faulty_ones_gets_its_row` is expected to fail.

## Known issue: Hangs and dead ends, rank 30

**A scan with thousands of variants left stops after 32 refused ones in a row,** which can refuse sound ones too. If none has been fitted, 513 are enough. No input is known to cause it.

**Meanwhile.** Scan the rest with `--extract`.

**Shown by.** `a_sound_variant_among_ten_thousand_faulty_ones_gets_its_row` in `crates/coordinator`
