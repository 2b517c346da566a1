# The page's search showed only the first variant of an ID or a position

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** Of two ALTs under one ID it showed the one with a `P` of 0.96, and not the one with 7e-72.

**Cause.** It stopped at the first match.

**Fix.** Several matches move the plot to them, and select none.

**Cost.** None.

**Test.** `an_id_of_two_alleles_gives_their_place_and_not_the_first` in `crates/web`.
