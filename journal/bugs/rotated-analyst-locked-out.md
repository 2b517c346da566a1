# An analyst who rotates their key is locked out

**Status.** Fixed.

**Found by.** An outside test of faults and upkeep.

**How it showed.** No command works with the charter that they have.

**Cause.** The client looked for its key in its own copy of the charter before it connected, and so never learnt
of the later edition.

**Fix.** The client leaves that decision to the coordinators, and follows the editions that the sites have
accepted. `cofit doctor` does likewise.

**Cost.** A key that is no analyst's is reported only once a coordinator answers.

**Test.** `tests/operating/test_upkeep.py::test_an_analyst_who_rotates_can_keep_their_charter`.
