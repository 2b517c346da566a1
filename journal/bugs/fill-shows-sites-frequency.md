# A site's own fill can show its allele frequency

**Status.** Open. It came with [the fill by each site's own mean](../site-fill.md).

**Found by.** A second reader of that change.

**How it showed.** One site of six lacked 200 calls of each variant. The same linear scan ran under 0.4.0 and after the upgrade, with no hold. `BETA` and `SE` then gave the distance of that site's frequency from `ALT_FREQ` to 0.00035, for somebody who knows the site's size and the trait's sum of squares.
Where one site had 300 of 360 missing calls, one scan with `--case-freq` gave its frequency to 0.002.

**Cause.** The two definitions differ only in what the sites with missing calls put in their place. The admission compares columns, which are the same. The rule for shares allows one site 90% of the fills.

**Fix.** The part about `--case-freq` is fixed. A site's mean is its part of the total divided by its fills, so the rule for shares now weighs the fills' squares. A site with 300 of 360 then has 99%, and the largest of fourteen uneven sites about 65%.

The repeat across definitions is open. `SE` alone shows the difference, so any trait of the same people does, and not only a repeat. These ways were considered, and none was built.

| way | why not |
|---|---|
| withhold the rows whose fills are mostly one site's, in later scans of those people | After an upgrade, every complete trait would lose the variants of any one site's batch, for good |
| hold the first such scan until the sites with missing calls consent | Every upgraded consortium's first scan would wait for nearly all of its sites. They cannot really refuse, since the earlier fill gives false hits |
| keep the earlier fill for people who were scanned with it | It keeps those false hits, and a row would depend on the history |

**Test.** `test_case_frequencies_are_right_and_never_give_one_sites_mean` covers `--case-freq`. The repeat has none, since it needs a stored consortium of 0.4.0 in which one site alone lacks calls.

## Known issue: One site's data, rank 5

**A scan of 0.4.0 or earlier, and its repeat under this release, can give one site's allele frequency,** at variants where that site has the missing calls.

**Meanwhile.** Share only one release's export of a scan.

**Shown by.** none yet
