# A reduced scan on the wrong people completed after an upgrade

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** The build a648cea planned a logistic scan on one group, with 706 people instead of 717, and published some rows. After the upgrade and a resume, all sites published the rest.
The scan was `complete`, and nothing marked its earlier rows.

**Cause.** [An earlier plan](earlier-plan-keeps-wrong-people.md) stopped only new plans on some of its own sites.

**Fix.** An earlier logistic plan stops every new plan of its scan. The reason also says that a new submission needs a new request key.

**Cost.** Such a scan must be submitted again, although most are sound.

**Test.** `test_its_logistic_rows_are_not_completed_on_more_sites` in `tests/upgrade/test_stored_formats.py`.
