"""Has release 0.3.0 leave a history from which a rebuild has dropped one stratum's people.

    python tests/known_issues/make_forgotten_stratum.py path/to/cofit

Never edit or remake a committed fixture. Its keys are only for tests.
"""

import os
import sys
import tempfile
from pathlib import Path

sys.path[0] = str(Path(__file__).resolve().parents[1])

from e2e.cluster import Cluster
from e2e.cohorts import edit_phenotypes
from upgrade.fixture import BUILDS, FIXTURE_PORTS, save, set_input_times

from known_issues.study import Study, snps


def make_fixture(program: Path, root: Path) -> None:
    study = Study(root, snps(4), sites=3, people=150)
    study.table["group"] = study.random.integers(0, 2, 450)
    study.table.loc[[0, 150, 300], "group"] = 2
    with Cluster(study.write(), root / "state", {"policy": "standard"}, program, workers=1) as it:
        it.down()
        set_input_times(root)
        it.up()
        it.scan("--pheno", "y")
        it.scan("--pheno", "y", "--covar", "age", "--stratum", "group=1")
        edit_phenotypes(study.data, lambda _, table: table.drop(columns="age"))
        it.rebuild()
    save(root, BUILDS / "0.3.0-forgotten-stratum")


if __name__ == "__main__":
    os.environ["COFIT_PORTS"] = FIXTURE_PORTS
    with tempfile.TemporaryDirectory(dir="/tmp") as scratch:
        make_fixture(Path(sys.argv[1]).resolve(), Path(scratch).resolve())
