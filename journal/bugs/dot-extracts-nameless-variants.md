# A `.` in an `--extract` file selected every variant without an ID

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** A file that named one variant gave a scan of 21. No row was wrong.

**Cause.** The `.` was compared with the list's IDs like any name.

**Fix.** It names nothing, as in `exclude`.

**Cost.** None.

**Test.** `test_a_dot_names_no_variant` in `tests/e2e/test_variant_names.py`.
