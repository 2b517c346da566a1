# After a new model, a freeze pins the old genotypes

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** `charter reimpute --model` says that no node needs a restart. Scans then get a notice, and
end `incomplete` for good once a gateway restarts and imputes again.

**Cause.** A gateway read the pinned model only at its start, and did not decline a freeze while its store was
of another.

**Fix.** A gateway follows the model of the charter that it has accepted. It imputes again when that changes,
also in the middle of an imputation, and then has its workers open the new store. Until they have, it declines a
freeze. The amending command says that the custodian must be restarted.

**Cost.** A site now starts to impute as soon as it accepts the edition. The earlier freeze is void by then in
any case.

**Test.**
`tests/operating/test_upkeep.py::test_running_gateways_impute_from_a_new_model_before_the_next_freeze`.
