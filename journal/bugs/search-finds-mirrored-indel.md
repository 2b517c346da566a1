# The web page's search found the mirrored indel

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** `1:1000:AT:A` showed the result of `A>AT`.

**Cause.** The search took the first variant with those alleles in either order.

**Fix.** The given order comes first, and alleles of different lengths are never swapped.

**Cost.** None.

**Test.** `a_search_never_gives_a_mirrored_indel_or_another_part_of_x` in `crates/web/src/search.rs`.
