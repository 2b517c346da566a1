# The web page

The page has to show 9 million rows smoothly, from a coordinator that must stay under 2 GB and that has
scans to run. It must let in only the charter's analysts, whose keys a browser cannot use.

All figures are from `bench/web.py` and its parts, on real scans of 9 million variants (3 sites, 400
people, the embedded ledger), with the optimised development build and Chromium without a GPU. The
machine was very busy: a load of 50 to 85 on 32 cores.

## Thinning

Sending every row is 108 MB for each scan, so the coordinator keeps the best variant in each cell of the
view's grid, as the report does. Reading all rows for each view
nearly does, but a running scan asks for the whole genome again every second. So each block of 512
variants also keeps its best point at each height, and a block that is narrower than a column is drawn
from those. Heights are fixed rows that do not depend on the view, which is what lets a block be thinned
once. The two were timed alternately, three times each; these are the medians of 20 requests:

| view | from every row | from the blocks |
|---|---|---|
| whole genome, 28,000 points | 117, 119, 143 ms (worst 196) | 17, 19, 15 ms (worst 38) |
| a tenth | 17, 18, 21 ms | 4, 5, 5 ms |

Narrower views take 4 to 6 ms. One level of blocks is enough, so there is no pyramid.

The browser redraws the dots that it has on every frame, and asks for one view at a time. With a wheel
event on every frame, frames took 16.5 ms at the median, 23 to 27 ms at the 95th percentile and 46 ms at
worst. That held while the scan ran at 154,000 variants a second. With columns of 2.5 pixels, dense parts
showed white specks where neighbouring cells kept points at their far edges. Columns of 2 pixels, and
adding the dots' edges instead of taking the greater, cured it.

A search reads every ID, in 84 ms, which is too little to be worth an index's memory.

## Memory

| | resident | peak so far |
|---|---|---|
| started, nobody has looked | 18 MB | 18 MB |
| one scan open, loaded in 6.8 s | 714 MB | 778 MB |
| two | 1,102 MB | 1,165 MB |
| a third, which took the place of an unwatched one | 1,121 MB | 1,184 MB |
| both downloads (460 MB of results in 8 s) | 1,195 MB | 1,256 MB |
| two minutes after the last look, using 0.24% of a core | 232 MB | |

Watching a running scan, and downloading it halfway, peaked at 906 MB; that download passed
`cofit verify`. Not measured: 14 sites' signatures, which will make loading slower; longer IDs than
`syn1234567`; and what a watcher costs the scan's own speed.

## Getting in

- **A token signed by the analyst's key** was the first plan. It needs the two clocks to agree, and
  "works once" needs a memory of used tokens that outlasts restarts. The analyst already has an
  authenticated link, so the coordinator hands out a random ticket over that. A restart only forgets
  tickets, and the client learns the page's address on the way.
- **A cookie** would have made downloads plain links. But cookies ignore ports: on a shared login node,
  any other user's server on 127.0.0.1 that the analyst visits would be sent it. A header has neither
  that problem nor forged requests. It costs a second kind of ticket for downloads, and it makes injected
  script worse, so the page never parses a string as HTML and its policy enforces that.

Planted errors: a seal that is not checked fails a unit test and the test of the API; blocks that stand
in for their rows when too wide fail the test that every variant has a point near it.

## Time left

`cofit scan status` asks once, of any coordinator, so it cannot time the scan itself. The coordinator
that drives a scan writes the last minute's pace into the note that goes with each batch. The note has no
clock time, so a scan that is overtaken by another keeps its old estimate until it moves again.
