# Root follows some links that another user has planted

**Status.** Open.

**Found by.** An outside test of the operator's tools, and reading the code for its fix.

**How it showed.** The gateway's user replaces `history_dir/consent` with a link to a folder of root's. Root's `cofit history consent` then
writes there. From the code, root also follows another user's link to a device, at an export's name, and at the `.partial` name of an
imputed file or a model.

**Cause.** Files are opened by their paths, and the system follows every link on the way.

**Fix.** None yet. A link at the name of a record or a charter [no longer misleads root](replacing-files-locked-nodes-out.md), unless it leads to a device
or its folders change during the command. The rest needs every folder on a path to be opened and checked in turn, and sound setups do keep
folders behind links. Run commands as the user who owns the folder.

**Test.** `test_root_does_not_write_through_another_users_link_to_a_folder` in `tests/known_issues/test_planted_links.py`.
