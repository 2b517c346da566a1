# `worker_group` opens the store to every group of an inherited list

**Status.** Fixed.

**Found by.** An outside test of what cofit depends on.

**How it showed.** The store lay in a project's folder with a default access control list (ACL). A user outside `worker_group` could read the genotypes, also after a restart, and `doctor` passed.

**Cause.** The group's bits of a file with an ACL are the mask of all its named entries. So mode 750 let them all in, and the check read only the mode.

**Fix.** Closing a folder removes its ACLs, and those of a shared store's files. The check counts a store that has an ACL as open. NFSv4's own lists are not read, and no such server was tried.

**Cost.** An ACL on such a folder is lost at each start.

**Test.** `test_a_gateway_makes_its_folders_closed_whenever_they_are_missing` in `tests/operating/test_private_folders.py`.
