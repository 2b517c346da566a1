# A store shrinks if its settings are named another way

**Status.** Fixed.

**Found by.** An outside test of the fixes to input files.

**How it showed.** With one file of a pattern away, `cofit import` dropped its chromosome if the settings' path had `..`
or a link, or if another file had been touched.

**Cause.** [The record of imported files](pattern-shrinks-store.md) was compared by the paths' spelling and by the
files' dates.

**Fix.** Folders are resolved before paths are compared, and only a new name or another size counts as a new delivery.

**Cost.** While a file is away, a change to another that keeps its size is not imported, as with files that are named
one by one.

**Test.** `a_store_is_kept_while_one_file_of_its_pattern_is_away` in `crates/site`.
