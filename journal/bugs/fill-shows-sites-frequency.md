# A site's own fill can show its allele frequency

**Status.** Open. It came with [the fill by each site's own mean](../site-fill.md).

**Found by.** A second reader of that change.

**How it showed.** One site of six lacked 200 calls of each variant. The same linear scan ran under 0.4.0 and after the upgrade, with no hold. `BETA` and `SE` then gave the distance of that site's frequency from `ALT_FREQ` to 0.00035, for somebody who knows the site's size and the trait's sum of squares.
Where one site had 300 of 360 missing calls, one scan with `--case-freq` gave its frequency to 0.002.

**Cause.** The two definitions differ only in what the sites with missing calls put in their place. The admission compares columns, which are the same. The rule for shares allows one site 90% of the fills.

**Fix.** None was tried. The history could record each scan's definition, and a repeat under another could withhold the rows whose fills are not shared. By reading, the two codings of X differ in a like way.

**Test.** None yet. It needs a stored consortium of 0.4.0 in which one site alone lacks calls.

## Known issue: One site's data, rank 5

**A scan of 0.4.0 or earlier, and its repeat under this release, can give one site's allele frequency,** at variants where that site has the missing calls. `--case-freq` can do so alone, if the site has most of them.

**Meanwhile.** Share only one release's export of a scan, and leave out `--case-freq` where one site has most of the missing calls.

**Shown by.** none yet
