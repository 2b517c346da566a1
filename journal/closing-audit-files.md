# How can an operator archive the audit log at any time?

gzip reads a file and then deletes it, so [lines that were appended in between were lost](bugs/compression-loses-audit-lines.md). A copy of the deleted file saved them only if the gateway lived to write another line.

| option | outcome |
|---|---|
| A second hard link | gzip and xz refuse a file with two links |
| A symbolic link in the folder to the open file | `cut audit/*.log` would still see every line, but gzip fails on a link, and `mv` archives a dangling one |
| A hidden open file in the folder | safe from `audit/*`, but not from `gzip -r`, `find` or `rsync --remove-source-files` |
| **An open file beside the folder** | chosen: nothing in the folder is ever written again |

The cost is that the folder lags by up to an hour, so a command that reads the log must name `audit.open` too, and that there are up to 24 files a day. A process has no orderly shutdown, so its last file is closed by the next start.

The note `audit.end` is synced before the rename, since the file may be archived at once. It also makes a repeated closing use the same name. It is now written once for each sync, and no longer for each line.
If the folder is on another disk, the file is copied. If the folder cannot be written, the file stays open and the site goes on, since no line is at risk.
