# `audit check` rejects a log that was archived before a restart

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** If no file is left in the folder, the gateway starts a new chain, and the reunited log has "missing" lines for
good.

**Cause.** A gateway that starts takes the last hash only from the `.log` files in the folder.

**Fix.** The gateway notes the chain's end in `state_dir/audit.end`, and uses the note if the file that it names has gone.

**Cost.** One more small write for each line. The note is not synced, so after a power cut the newest file must stay until the
gateway has started.

**Test.** `a_start_continues_the_files_that_were_moved_away` in `crates/site`.
