# An export's files were replaced one by one

**Status.** Fixed.

**Found by.** Outside tests of the clients and of durability.

**How it showed.** A full disk left one scan's rows beside another's index and sidecar. A power cut after exit code 0 lost the
sidecar. An export over a private file made it readable by all.

**Cause.** Each file was renamed as soon as it was written, the folder was never synced, and each new file had the default
permissions.

**Fix.** All files are drafted and synced first, with the old permissions. Then the earlier files move aside, the companions and
lastly the rows move in, and the folder is synced after each rename. A failed rename is undone. `cofit impute` also lacked the
sync of its folder.

**Cost.** Up to eight more syncs of the folder, and room for both exports at once. The file is absent for the moment between the
renames.

**Test.** `tests/faults/test_export_files.py`.
