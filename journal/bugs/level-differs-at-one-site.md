# A registered covariate's level can differ between two scans at only one site

**Status.** Open.

**Found by.** A test of the privacy guards by somebody who did not write them, after [the sets of people](../sets-of-people.md) were introduced.

**How it showed.** LDL was scanned with and without the registered `statin`, in everybody and from age 45. Only one site had young users. Given the pooled moments of the two columns, the four exports gave the exact allele count of those 40 people at every variant.

**Cause.** `compare_uses` in [`levels.rs`](../../crates/disclosure/src/checks/levels.rs) counts the people by whom a level differs, and not their sites. A registered covariate has no column of its own in the pair check, which holds an unregistered one.

**What a fix needs.** A level's difference must be nobody, or ten people at three sites of which none has over 90%. Otherwise those sites must consent. That has not been tried, since it would add to [the holds of ordinary scans](levels-hold-ordinary-scans.md).

## Known issue: One site's data, rank 8

**Four scans can give one site's allele counts through a registered covariate,** if ten people or more of one level are in only one of two sets of people, and all of them are at that site.

**Meanwhile.** Do not register a covariate, such as a drug, that only one site has in some stratum.

**Shown by.** `test_a_level_does_not_differ_at_only_one_site`
