# `--offsets` leaves out people whose ids are spelled otherwise

**Status.** Fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** One batch's samples were `X_X`, and the `.loco` named them `0_X`. `N` was 1,530 of 1,800, without a notice.

**Cause.** Phenotypes, offsets, tables of sexes and `.sample` files each had their own rules for ids.

**Fix.** All four use `cofit_core::people::Matches`. A scan also gets a notice if over 5% of a site's people with the trait lack an offset. Withdrawals keep their wider rule, since one entry must remove everybody whom it could name.

**Test.** `samples_are_found_under_the_names_that_match_their_phenotypes`, `people_who_have_the_trait_and_no_offset_get_a_notice` and `a_table_of_sexes_names_people_as_a_phenotype_file_does`.
