# A command could replace its own input

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** `impute` and `panel build` exited 0 when `--out` named their input, and the array or the panel was gone. So did `variants list`.

**Cause.** Nothing compared the two files.

**Fix.** The three commands first compare `--out` with each file that they were given, by device and inode. They do not compare it with companions such as a `.bim`.
`variants union` can read a VCF as a list, so it adds to one in place only if the name ends in `.tsv` or `.txt`.

**Cost.** A list with another name must be merged into a new file.

**Test.** `test_a_command_does_not_replace_its_input` in `tests/e2e/test_impute.py`.
