# Closing the folders to other users

## The problem

The store, the kept columns, the history and the ledger [were readable by every user](bugs/copies-readable-by-all.md) of the machine. On a shared cluster that is hundreds of people.
The fix had to reach existing installations, and still let workers of another user read the store.

## The options

| option | why not, or why |
|---|---|
| A mode at each place that creates a file | About 25 places create folders, and SQLite makes its own files. A new place would be open until somebody noticed, and existing files would stay open. |
| Only a umask | It leaves existing files open. In a command that root runs, it also makes files that the node cannot read. |
| `chmod -R` at each start | Its time grows with the audit log and the history, and root would have to guard against a link at every step. |
| **Close the top folders** | One `fchmod` for each covers all that is below, from any release. It was chosen. |

A node makes a folder again if that is deleted while it runs. At first a umask of 077 was to keep it closed, which [failed in two ways](bugs/new-folders-open.md): `worker_group` loosened it, and a default access control list overrides it.
So a node now registers its private folders, and the one function that makes folders first restores any of those that is missing. Keeping the umask at 077 under `worker_group` was rejected, since it would not have mended the lists, and each writer of the store would have had to open its own files.
Commands keep the usual modes, apart from `cofit impute`, whose output has people's dosages.

## Details

- **The group is shut out too.** On many clusters everybody's primary group is the same, and a project's folders inherit a group of dozens.
- **The way in is a setting,** `worker_group`. Keeping the group's access wherever the folder has the set-group-id bit would have needed no setting, but that bit is inherited, and so is no sign of a decision.
- **That store must lie outside `state_dir`.** Otherwise `state_dir` would have to let the group pass, and every file beside the store would depend on its own mode.
- **A folder that others use is never closed.** `state_dir = "/tmp"` or a backup into `/home` would lock everybody out. A folder with the sticky bit, or with another user's folder in it, is refused instead.
- **Only the links that stand for a gateway's own folders are followed.** Following all would have closed a laboratory's genotypes, if `state_dir` is the site's working directory and has a link to them.
- **A failure stops the node only if the folder stays exposed.** A read-only or full disk does not, nor does a file system without modes below a folder that is closed.

No real systemd, NFS or Lustre was tried. The Slurm tests run their jobs as the gateway's user, and the other user's worker is tested as a plain process.
