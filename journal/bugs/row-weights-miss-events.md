# A site's weight ignored Cox events, and who has calls

**Status.** Fixed.

**Found by.** An outside test of the rule on sites' shares.

**How it showed.** Rows with 97% of their information at one site were published. Either nearly all of that site had the event, or the other sites had the variant only in a batch with few cases.

**Cause.** A site weighed the trait's sum of squares over all its analysed people.

**Fix.** In a Cox model it weighs its events. At variants that [a batch lacks](one-person-of-a-batch.md), a binary trait's rounded weight is taken among the others. Weighing each variant's own called people was not built,
since a verdict could then turn on one person's status. So calls that a single variant lacks still count as random.

**Cost.** Only such rows are withheld: 1 and 5 of 30 in the tests.

**Test.** `test_a_site_weighs_its_events_in_a_cox_model` and `test_a_binary_trait_is_weighed_among_those_who_have_calls`.
