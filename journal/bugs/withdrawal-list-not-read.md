# `site init` left the documented withdrawal list unread

**Status.** Fixed.

**Found by.** An outside test of a consortium's upkeep.

**How it showed.** With `--phenotypes` in another folder, entries in the site's `withdrawn.txt` had no effect, and `doctor`
passed.

**Cause.** The command wrote no `withdrawn` setting, and the default is beside the phenotypes.

**Fix.** It writes the setting and creates the file. For sites that already exist, a gateway waits while a `withdrawn.txt` in
either place has entries that its list never had.

**Cost.** Two more files are looked for before each upload.

**Test.** `tests/e2e/test_withdrawals.py` and `crates/phenotypes/tests/withdrawals.rs`.
