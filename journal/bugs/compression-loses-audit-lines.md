# Compressing today's audit file lost its last lines

**Status.** Open for a gateway that stops before its next line, or that has no room for a copy. Otherwise fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** While scans ran, `gzip state/audit/*.log` lost synced lines in 2 of 36 runs, and `xz` in 17 of 34. `audit check` then reported missing lines. None of 28 runs lost a line if the file was renamed first.

**Cause.** The gateway appended between the tool's last read and its deletion of the file. It then dropped its handle, which was the only way to those lines.

**Fix.** Before it drops the handle of a file that was deleted within ten minutes of its last line, the gateway copies the file to `audit.kept`, and warns. It cannot know how much the tool has read, so it keeps all of it, outside the folder, where no line is counted twice.
The manual now says to rename the file first.

A second hard link would also outlast a crash. We did not add one, because gzip and xz refuse a file with two links, and so would refuse a stopped or idle gateway's last file.

**Cost.** One copy of each file that is deleted while in use, which the operator must remove. An outside test found that an idle gateway also copies a file that was renamed first, since it sees only that the file is gone. The manual says so. The gateway sends nothing while it makes the copy.

**Test.** `a_line_between_a_files_compression_and_its_deletion_is_kept` in `crates/site` passes. `a_line_of_a_deleted_file_outlives_a_gateway_that_stops_before_its_next_line` is expected to fail.

## Known issue: Lost data, rank 10

**Compressing today's audit file in place can lose its last lines,** if the gateway then stops before it writes another.

**Meanwhile.** Rename the file first.

**Shown by.** `a_line_of_a_deleted_file_outlives_a_gateway_that_stops_before_its_next_line` in `crates/site`
