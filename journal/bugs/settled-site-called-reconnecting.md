# A site that had settled was said to keep reconnecting

**Status.** Fixed.

**Found by.** An outside test of the core, under load.

**How it showed.** A scan waited for one site while another restarted twice. For as long as it waited, its status blamed the second site too, and sometimes first.

**Cause.** Only an advance of the scan cleared that cause, and the scan could not advance.

**Fix.** The status leaves out a site that has been ready for 10 s while an absent or declining site held the scan up. The site keeps its lost time, and is named again if it disconnects.

**Cost.** If the coordinator restarts just then, that site's lost time is forgotten, as that of any ready site is.

**Test.** `a_site_that_has_settled_is_not_blamed_while_the_scan_waits_for_another` in `crates/coordinator`.
