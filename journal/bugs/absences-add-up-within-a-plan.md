# A night-only site's days add up, and end a scan

**Status.** Fixed.

**Found by.** An outside test of operations.

**How it showed.** In scaled time, two absences of 6 s ended a `--polygenic` scan whose `--site-timeout` was 10 s.

**Cause.** Only an admission, a plan or rows cleared the time that a site had been away, and such a plan can take several nights.

**Fix.** That time is also cleared when the plan comes further than any attempt before it: by a round, by a step of the source scan, or by a
pass of a site's fit over its genotypes. Repeated work clears nothing, and a decline is not forgiven.

**Cost.** A site tells the coordinator how many passes its polygenic fit has taken, at most once a second. The fit's duration showed about as much.

**Test.** `absences_add_up_only_while_the_plan_comes_no_further` and `repeated_rounds_and_steps_are_no_progress` in `crates/coordinator`.
