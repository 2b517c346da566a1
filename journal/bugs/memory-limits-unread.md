# A worker ignores a limit of cgroup version 1, and takes a whole Slurm node's memory as its share

**Status.** Fixed.

**Found by.** A comparison of cofit with the software that it depends on.

**How it showed.** Under a mocked limit of 150 MB, a worker with 31 scans peaked at 442 MB, against 196 MB under version 2. A real limit would have killed it. RHEL 7 and 8 use version 1.

**Cause.** Only `memory.max` was read. The share was the machine's memory divided by the cores that the process may use, which under `ConstrainCores=yes` are only the job's.

**Fix.** `crates/cofit/src/memory.rs` takes the lowest limit of either version and of the Slurm job's variables, since Slurm can also enforce a limit without a cgroup. It divides the machine's memory by the machine's cores, and a limit by the allotted cores, and takes the larger share. Dividing only by the machine's cores would have left half of a job's memory unused on a node with many cores.

**Cost.** A worker that is pinned to some cores without a memory limit now takes only their share, or 4 GB. No real cgroup of version 1 was tried.

**Test.** The unit tests of that file.
