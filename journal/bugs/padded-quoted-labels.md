# Padding inside quotes makes another label

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** In a table that R had formatted and quoted, `" NA"` was a level, and a filter on `a` missed `"a  "`.

**Cause.** Only the padding outside the quotes was removed.

**Fix.** The padding inside them is removed too, also from numbers, ids and the names of columns.

**Cost.** None.

**Test.** `padding_inside_quotes_is_no_part_of_a_label` in `crates/phenotypes/tests/resolve.rs`.
