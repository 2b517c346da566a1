# Terminal escapes in a model rewrote the approver's listing

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** A study's row had a trait whose name cleared the screen and printed a harmless table. The approver then signed a hold that was hidden.

**Cause.** Names and reasons were checked for control characters, but a model's columns were not, and commands printed them as they were.

**Fix.** The client, the coordinator and the sites refuse such a model. Commands print any control character but a tab or a line break as an escape, which covers requests that are already stored.

**Cost.** None.

**Test.** `test_a_model_cannot_rewrite_the_approvers_terminal` in `tests/disclosure/test_studies.py`.
