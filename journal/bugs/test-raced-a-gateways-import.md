# A test swapped a gateway's folder while the gateway made it again

**Status.** Fixed.

**Found by.** A run of CI on 7886637f, which had passed on another machine.

**How it showed.** `test_root_follows_no_link_that_replaces_a_running_gateways_folder` failed in its set-up with `FileExistsError`.

**Cause.** The test waited only for the audit log, then renamed the folder and planted a link in two steps. The gateway was still starting on its new folder, and made it again between them.

**Fix.** The test finishes a scan first, and pauses the gateway for both steps. Its final check is unchanged.

**Test.** With 0.3 s between the two steps, the old test failed in its set-up in six runs of six, and the new one in none of six.
