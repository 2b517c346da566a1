# Scans that an earlier release held are not checked again

**Status.** Fixed.

**Found by.** An outside test of upgrades.

**How it showed.** A scan was approved under 0.3.0, and waited for a site's consent. After the upgrade its status still asked for that consent. Once the site had given it, the scan was held anew.

**Cause.** The sites let the approval of an earlier release's hold lapse, but only when they next check the scan, and nothing asked them to.

**Fix.** When a coordinator can first write to the ledger, it looks for a held scan whose hold is from an earlier release. If there is one, it queues all held scans, as a consent does.
The new holds are of this release, so a later start does nothing.

**Cost.** Each start reads the holds of the held scans. After an upgrade those scans are queued until their sites are ready.

**Test.** `test_its_holds_are_decided_again_unasked` in `tests/upgrade/test_stored_formats.py`.
