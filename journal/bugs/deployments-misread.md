# Some deployments are misjudged

**Status.** Open.

**Found by.** An outside test of what cofit depends on. All but the first come from reading.

**How it showed.** A PostgreSQL client certificate of version 1, which that manual's recipe gives with OpenSSL 3.0, was refused with an error that blamed its key.
A node ignores `memory.high` and `ulimit -v`. `keep-workers` does not count suspended jobs, and so submits too many. The embedded ledger accepts virtiofs and unlisted FUSE shares as local disks.
The systemd units use settings that RHEL 7's version probably lacks. A pool counts in every frequency bin, so a mask can hold commoner variants than REGENIE's of that name.

**Cause.** rustls parses the client's certificate. The other checks list the cases that they know, and pass the rest.

**Fix.** None has been tried in the program. rustls can be given the chain unparsed, and the ledger should list the file systems that it accepts.

## Known issue: Smaller broken promises, rank 76

**A PostgreSQL client certificate of version 1 is refused, nodes ignore `memory.high` and `ulimit -v`, and the embedded ledger takes some network file systems for local disks.**

**Meanwhile.** Give the certificate an extension, set `memory_mb`, and keep the ledger on a local disk.

**Shown by.** none yet
