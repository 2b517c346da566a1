# One held step costs a trait all its signals

**Status.** Fixed.

**Found by.** [A trial of a whole paper](../a-paper-from-the-manual.md).

**How it showed.** Eight of 1,266 conditional scans were held, and the report lacked every signal of seven of its 72 scans. An approver who declined one step would have left those traits without any.

**Cause.** The search returned an error after the round in which a step was held. The other loci's later steps were not even submitted, so their holds could show only after that approval.

**Fix.** A step that has yet to run stops only its own region, which submits nothing further and is flagged `UNFINISHED`. The command writes its table, and then fails.

**Cost.** A command that fails can now have replaced its output.

**Test.** `test_a_held_step_leaves_the_other_loci_whole`.
