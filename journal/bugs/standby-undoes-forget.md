# A takeover undid a decision to forget a withdrawal

**Status.** Fixed.

**Found by.** An outside test of operating.

**How it showed.** The wrong person was listed for three seconds, and forgotten at the primary. After a takeover the running scan failed for good, and both gateways left that person out again.

**Cause.** The standby had read the entry from the list, and never heard of the decision. It could not tell its own record from a later listing, and published it as one.

**Fix.** Each gateway notes the change time of the last list on which it saw an entry. A decision carries the change time of a list that lacked the entry, and covers every earlier listing. If the decision's time is unknown, the entry is obeyed as before.

**Cost.** None. If each gateway has a copy of the list, the two times come from two clocks.

**Test.** `tests/faults/test_standby_decisions.py::test_a_takeover_keeps_what_the_primary_and_its_operator_decided`, and `crates/phenotypes/tests/standby.rs`.
