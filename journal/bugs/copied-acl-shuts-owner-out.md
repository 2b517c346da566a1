# A copied access control list shut a file's former owner out

**Status.** Fixed. No release had it.

**Found by.** An outside test of [the fix that copies such lists](replacing-files-locked-nodes-out.md).

**How it showed.** An operator in the node's group could write the node's charter through an access control list. After her revocation the node could not read the file, so the revoked analyst still exported.
An export's former owner was shut out likewise.

**Cause.** The file became hers, and the copied list gave the group nothing. Making the mode readable by all changed only the list's mask.

**Fix.** The list is copied only if the owner can be kept. Otherwise the file has only a mode, as in earlier releases.

**Cost.** Such a file loses its list.

**Test.** `test_no_access_control_list_shuts_a_former_owner_out` in `tests/operating/test_file_access.py`.
