# One scan held rows of two versions of a site's data

**Status.** Fixed.

**Found by.** Outside tests of a scan's life cycle and of recorded requests. The documents admitted two of the triggers.

**How it showed.** A scan with `--on-site-loss reduce` was cancelled, the sites changed heights from centimetres to metres, and the scan
was resumed. It had about 470 rows in one unit and 15,000 in the other, with no notice, and `cofit verify` passed. An emptied `state_dir`,
new offsets, or a pause of more than 30 days did the same.

**Cause.** A plan pinned its own columns, but nothing tied a scan's second plan, on another site set, to its first. Only a copy of the
phenotypes on the site's disk did that. A site without the copy read its present files, and it always read the present offsets.

**Fix.** Each plan holds a pin for each site: a keyed digest of its complete cases, before separation, with labels in place of dummy
columns, so that it is the same on every site set. The coordinator shows the sites a scan's earlier plans when it asks for an admission or
a plan. A site whose copy and files both fail to give its pin declines and says why, and a withdrawal ends the scan. A site that took no
part in the first plan [joins only while the others' files are unchanged](absent-site-joins-with-new-data.md). Batches repeat the pins, so
coordinators, clients and `cofit verify` all reject rows whose pins differ, also if a coordinator has hidden a plan from the sites.

A plan of 0.2.0 has no pins. A site makes that plan's columns again and compares their digest, so such a scan can still be finished. That
does not see an edit that concerns only people whom the plan left out, and so changes none of its rows. If two plans of 0.2.0 differ, or
cannot be compared, the scan gets no more rows. If they are seen to differ, its exports have a notice.

**Cost.** Plans and batches are in format 3, with 8 more bytes for each site. Each plan hashes its columns once more, and a later plan
builds them up to twice more (not measured). A scan that has a plan is admitted alone. A rerun that used to go on with other data now
waits or stops.

**Test.** `tests/e2e/test_pinned_scans.py`, `mixtures.rs` in `testing/attacks`, and
`test_its_unfinished_scans_wait_for_their_data` in `tests/upgrade`.
