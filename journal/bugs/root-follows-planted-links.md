# Root follows some links that another user has planted

**Status.** Open.

**Found by.** An outside test of the operator's tools, and reading the code for its fix.

**How it showed.** The gateway's user replaces `history_dir/consent` with a link to a folder of root's. Root's `cofit history consent` then
writes there. From the code, root also follows another user's link to a device, at an export's name, and at the `.partial` name of an
imputed file or a model.

**Cause.** Files are opened by their paths, and the system follows every link on the way.

**Fix.** In part. Root opens each folder on the path in turn, and follows another user's link only to a folder that this user may change. So sound setups can keep
folders behind links. Records, charters and stores are then written through the last folder's descriptor, which a later swap cannot move.
Exports, keys, models, imputed files and the folders of ledgers, studies and synthetic data get the same check, also for devices, but are then opened by their paths. The `.partial` files are made afresh.

`local`, a running node's other files and the files beside a ledger's database have no check yet. SQLite opens its files by path, in a helper process.

**Cost.** Root makes a few more system calls for each folder of a path that it writes. It must name the target of a link that it does not follow, as when the link's owner
may write there only through a further group or an access control list.

**Test.** `tests/operating/test_planted_links.py`. `test_a_gateway_that_runs_as_root_follows_no_planted_link` in `tests/known_issues` is expected to fail.
