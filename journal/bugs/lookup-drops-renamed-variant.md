# A look-up leaves out the scans in which a variant has another ID

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** A new variant list gave a variant another ID. A look-up by either ID then had only the scans of one
freeze, and no notice.

**Cause.** Each freeze resolved the names alone, and a name counted as matched once any freeze knew it.

**Fix.** A name that a freeze does not know stands there for the position and alleles that it has in the other freezes,
including the newest. A freeze that knows the name keeps its own meaning. Across a change of both ID and genome build,
nothing links the two records, so the command names the scans whose list lacks a variant.

A later test found the same in the web page's search of all scans, which went through the freezes only once. It now looks for the variant in every freeze: at its position, or else under the name asked for, if that has the same alleles.

**Cost.** One request for the newest freeze, and one more query of each freeze that lacks a name which another has.

**Test.** `test_a_lookup_follows_a_variant_whose_id_has_changed` in `tests/e2e/test_lookup_and_loci.py`, and `tests/e2e/test_search_across_freezes.py`.
