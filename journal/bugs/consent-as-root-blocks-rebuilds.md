# One consent as root blocked every rebuild

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** A gateway ran as its own user, and root ran `cofit history consent`. Every rebuild then failed with "cannot write
to its `history_dir`", while `cofit doctor` said that the folder could be written.

**Cause.** The command created `history_dir/consent` as root. `doctor` tried only the top folder.

**Fix.** A consent that root writes in another user's folder, and the folders that it makes for it, are given to that user. So are
the decisions of `cofit withdrawals` and `cofit phenotypes confirm`. `doctor` fails if its user cannot read and write `consent` or `inputs`, as after
an earlier release's command, and gives the `chown` that mends it.

**Cost.** None.

**Test.** `what_is_created_belongs_to_the_owner_of_its_folder` in `crates/core/src/durable.rs`, and
`test_a_folder_of_consents_that_the_gateway_cannot_write` in `tests/operating/test_doctor.py`.
