# A revocation through a link, or as root, had no effect

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** `cofit charter revoke` and `cofit doctor` succeeded, and the revoked analyst went on exporting rows. Either the
command had been given a symbolic link to the coordinator's charter, or root had run it with umask 027 while the coordinator ran as
another user. In the second case the coordinator logged one warning.

**Cause.** A file was replaced by renaming a new one over it. That replaced the link and not its target, and gave the file the
command's owner and umask. `doctor` read the file, and did not ask which edition the coordinator used.

**Fix.** A charter, a variant list, the output of `cofit impute` and the panel's model are replaced behind their symbolic links.
They keep their mode, and their owner and group if the user may set them. Exports already followed links and kept the mode. A change of the charter locks
the target's folder, and looks for `FILE.latest` beside both names. A key that root rotates belongs to the old key's owner.
`doctor` on a coordinator's settings fails if that coordinator has not taken the file's edition within five seconds.

A hard link is still a separate name once the file is replaced, which backups that use hard links rely on. The first version of this fix
[had faults of its own](replacing-files-locked-nodes-out.md).

**Cost.** A coordinator or a command now needs the right to write in the folder of a link's target. The coordinator's health report has one
more field.

**Test.** `test_a_revocation_through_a_link_reaches_the_coordinator` in `tests/operating/test_charter.py`,
`test_an_edition_that_the_running_coordinator_has_not_taken` in `tests/operating/test_doctor.py`, and the tests in
`crates/core/src/durable.rs`.
