"""The Python package does what the program does."""

import numpy as np
import pytest
from e2e.cluster import NO_ADMISSION, Cluster
from e2e.test_python import Analyst

from .marker import known_issue, require
from .study import Study

OUTCOME = """
try:
    result = {}
except Exception as error:
    result = type(error).__name__
print(json.dumps(result))
"""


@pytest.fixture(scope="module")
def outcome(tmp_path_factory):
    """Gives a function that returns an expression's value, or the name of the error it raises."""
    study = Study(folder := tmp_path_factory.mktemp("python"), sites=3)
    study.table["sex"], study.table["receptor"] = 1 * (study.normal() > 0), np.tile(["+", "-"], 450)
    with Cluster(study.write(), folder / "state", NO_ADMISSION) as cluster:
        yield lambda expression: Analyst(cluster, folder).python(OUTCOME.format(expression))


@known_issue("an empty list is left out of the command")
def test_an_empty_list_of_sites_does_not_scan_them_all(outcome):
    found = outcome("bool(consortium.submit('y', sites=[], **model))")
    require(found is not True, "a scan of all sites is submitted")


@known_issue("`submit` expects one scan in the program's answer")
def test_strata_are_not_submitted_by_a_call_that_then_crashes(outcome):
    found = outcome("bool(consortium.submit('y', by='receptor', name='strata', **model))")
    require(found != "KeyError", "the scans are submitted, and the call raises KeyError")
