# Root follows some links that another user has planted

**Status.** Open for a link that is planted while cofit runs.

**Found by.** An outside test of the operator's tools, and reading the code for its fix.

**How it showed.** The gateway's user replaces `history_dir/consent` with a link to a folder of root's. Root's `cofit history consent` then
writes there. From the code, root also follows another user's link to a device, at an export's name, and at the `.partial` name of an
imputed file or a model.

**Cause.** Files are opened by their paths, and the system follows every link on the way.

**Fix.** In part. Root opens each folder on the path in turn, and follows another user's link only to a folder that this user may change. So sound setups can keep
folders behind links. Records, charters and stores are then written through the last folder's descriptor, which a later swap cannot move.
Exports, keys, models, imputed files and the folders of ledgers, studies and synthetic data get the same check, also for devices, but are then opened by their paths. The `.partial` files are made afresh.

A node and SQLite open many files by their paths, so their folders are checked as a whole. The ledger's commands check the links in a folder that they write. A node, `local up` and `local start` check every link below theirs,
and also refuse a folder that is another user's or holds one, since that user could plant a link at any later time. Root's `doctor` warns of such a folder.

What remains is a link that is planted after the check: by the owner of a folder that a command writes, or of one above a node's. Two rules would close it for nodes, and lost.
Refusing every folder below another user's would stop root in a container whose working directory is mounted from the host. Becoming that user would shut the node out of the key and the state that root has made there.

**Cost.** Root can no longer run a node on another user's state. Root makes a few more system calls for each folder of a path that it writes. It must name the target of a link that it does not follow, as when the link's owner
may write there only through a further group or an access control list.

**Test.** `tests/operating/test_planted_links.py`. `test_root_follows_no_link_that_replaces_a_running_gateways_folder` in `tests/known_issues` is expected to fail.

## Known issue: Access and keys, rank 10

**Root can write elsewhere if another user plants a link while cofit runs.** That user must be able to change a folder that root writes, or one above it. A node refuses only a folder that another user owns.

**Meanwhile.** Run cofit as the folder's owner.

**Shown by.** `test_root_follows_no_link_that_replaces_a_running_gateways_folder`
