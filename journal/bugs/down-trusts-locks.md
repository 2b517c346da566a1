# `local down` kills another process, or reports running nodes as stopped

**Status.** Fixed.

**Found by.** A test with mocked locks.

**How it showed.** If another login node held a pid file's lock, or `flock` gave `ENOLCK`, it killed whichever local process had that id. With locks that are local to each machine, as under Lustre's `localflock`, it said that every node had stopped.

**Cause.** The lock alone decided whether the id was the node's, and any error counted as a held lock.

**Fix.** A process is the node if it has that very pid file open, which `/proc` shows. That also finds the nodes of earlier releases. A lock that is still held afterwards is an error.
`run/host` names the machine that started the nodes. Every `local` command on another machine fails while a lock is held, or the directory is on a network file system.

The host could not go into the pid file, since the guides use `kill $(cat FILE)`. Refusing on every change of the host's name would have stopped each restart of a container.

**Cost.** On a network file system, a cluster whose machine has gone needs `run/host` deleted, as the error says. No real NFS or Lustre was tried.

**Test.** `tests/operating/test_local_down.py`.
