# The list of scans outgrew its message, and commands then failed for good

**Status.** Fixed.

**Found by.** An outside test of the limits of breadth.

**How it showed.** Two studies of 2,000 assays with `--same-people` made the list 297 MB, where a message may have 256 MiB. `scan list`, any scan's name, `lookup` and every new `study submit` then failed for everybody.

**Cause.** One reply had every status, and commands fetched it to look for one name.

**Fix.** The statuses of all scans, and those of a study, come in pages of 8 MB. The coordinator looks up names, ids and studies. `scan list` and a look-up across all scans still hold the whole list in the client's memory.

**Cost.** One more round trip for each page.

**Test.** `a_long_list_of_scans_comes_in_pages_and_one_is_found_without_it` in `testing/attacks`.
