# The web page loses a search, hides signals and lists steps as traits

**Status.** Fixed.

**Found by.** An outside test of the web page.

**How it showed.** A reload returned to an earlier search. Credible sets showed only after a click, also when they arrived meanwhile. The conditional scans of `--stepwise` topped the lists, and unnamed scans of one trait differed only in their ids. The table of traits was wider than a desktop. A gene without variants and `6:25Mb-35Mb` were called unknown.

**Cause.** The scan's view kept its search and its signals outside the address and the refresh. The page could not tell a step from a trait.

**Fix.** Each search or pick goes into the address. A region shows the signals of its strongest lead, and they are fetched again when a step changes its state. The server says which scans are steps, and the page lists those only while they run or are held. An unnamed scan shows its model. One function explains both kinds of empty search.

**Test.** `test_a_reload_returns_to_the_last_search`, `test_the_table_of_traits_fits_a_desktop`, `test_a_region_in_megabases_is_told_how_to_write_it`, `test_unnamed_scans_of_one_trait_can_be_told_apart` and `test_the_page_shows_a_regions_signals_as_they_arrive_and_lists_no_step`.
