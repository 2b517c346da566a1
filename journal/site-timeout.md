# When a site is lost

## The problem

"Away beyond the timeout" has to catch a dead site, a paused one, one without workers and one that
crashes every few seconds. It must not catch a slow site, nor the innocent sites that wait for any of
those.

## Options

| the clock runs from | fails on |
|---|---|
| the link closing | a crash loop resets it for ever; a gateway without workers never starts it |
| the last upload | a crash loop uploads round 0 again and again; innocent sites upload nothing while they wait |
| the last published batch | blames nobody in particular, and fires on a slow scan with a short timeout |
| **time spent owing, since the last useful upload** | chosen |

These were ruled out on paper; only the last was built. A site owes while it is unreachable, has no
workers, or is awaited in some round. An upload is useful if it takes a job further than that site
has taken it in any earlier epoch. Time is counted in ticks, so a coordinator that was itself paused
does not wake up and blame everybody.

## Coming back

A lost site that looks ready and does nothing would be taken back at once, stall the full set for
another timeout, and so on, and the reduced set would never get a turn. So a site must stay ready for
half a second the first time, and four times as long after each further loss.

## A site that says it stays out

At first a site whose files no longer matched was lost at once, so as not to hide its message for six hours.
But then a file that was wrong for a minute stopped a scan, or reduced it for good. Now the message goes into
the ledger, where `scan status` finds it, and the site is asked again after a quarter of the time waited, or 30 s.

It needs a clock of its own: such a site owes nothing, and its uploads for other scans are useful. The clock
restarts when the scan publishes, and only a fresh refusal ends it, so a mended scan that waits its turn is safe.

## A scan that has stopped stays stopped

On a reduced set, the variants that need every group wait. If the site returns while there is other
work, they run. Otherwise the scan ends `incomplete`, and `scan resume` is the analyst's call, so that
`scan wait` has an end.
