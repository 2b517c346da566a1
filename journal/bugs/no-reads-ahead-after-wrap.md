# Workers stopped reading ahead once a late scan had wrapped around

**Status.** Fixed.

**Found by.** [The outside check of the promises](../promises-under-change.md), which once gave up waiting for reads ahead.

**How it showed.** A scan that joins a running pass begins at the others' position, and wraps around. With 80,000 variants and one slow site, a worker's stock fell from 5.9 MB to nothing as such a scan wrapped, and stayed there for its last 49,000 rows. That cost only time.

**Cause.** A worker took only a step back of over 4,096 chunks for a wrap, so it missed every wrap in a list of under 524,288 variants.
In a longer list, a count that arrived from before the wrap made it believe that the scan had passed every chunk.

**Fix.** A count from before the scan's first is a wrap too, and later counts from before a wrap are ignored.

**Cost.** If a scan's first counts overtake each other, a worker may read a few chunks twice.

**Test.** Two tests in `crates/worker/src/read_ahead/position.rs`, which fail without the fix.
