# `accept-loss --keep` could set aside the history that it named

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** In one of 32 runs, the command said that nobody had that history, which was now in `set-aside`.

**Cause.** An election looked for a decision twice. One that arrived in between missed the step that obeys `--keep`, and was taken for a decision to give up the database's history.

**Fix.** An election sees only the decision for which it was started. A later one gets the next election.

**Test.** `test_a_choice_that_arrives_during_an_election_keeps_its_history`, which forces the race with two pause points.
