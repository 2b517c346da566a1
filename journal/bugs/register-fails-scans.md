# A newly registered covariate fails scans

**Status.** Fixed.

**Found by.** An outside test of faults and upkeep.

**How it showed.** While one site has not accepted the amendment, scans with that covariate fail for good.

**Cause.** Each site marks the columns by the list in the edition that it has accepted, and sites that disagree
on the columns fail a scan for good.

**Fix.** An admission first compares which of its scans' covariates the sites have registered. A site that is
behind declines, so those scans wait and name it, and other scans go on. A rebuild that carries scans over does
the same.

**Cost.** An admission has one more round.

**Test.**
`tests/operating/test_upkeep.py::test_only_the_scans_with_a_newly_registered_covariate_wait_for_a_site`.
