# After a new model, a freeze pins the old genotypes

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** `charter reimpute --model` says that no node needs a restart. Scans then get a notice, and
end `incomplete` for good once a gateway restarts and imputes again.

**Cause.** A gateway reads the pinned model only at its start, and does not decline a freeze while it has
another. This comes from reading the code.

**Fix.** None yet. Proposed: follow the live charter, or decline the freeze and ask for a restart.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_imputation.py::test_a_freeze_after_a_new_model_does_not_pin_the_old_genotypes`, which
is expected to fail.
