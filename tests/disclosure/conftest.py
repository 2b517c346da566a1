"""Each module gets its own pair of clusters, and so its own history of scans."""

import numpy as np
import pytest
from e2e.cluster import NO_ADMISSION, SMALL_GROUPS, Cluster

from .world import COMMON, WORLD, Reader, Refused


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    return WORLD.write(tmp_path_factory.mktemp("attacks") / "data")


@pytest.fixture(scope="module")
def undefended(data):
    with Cluster(data, data.parent / "undefended", {**NO_ADMISSION, "min_carriers": 0}) as cluster:
        yield Reader(WORLD, cluster)


@pytest.fixture(scope="module")
def defended(data):
    with Cluster(data, data.parent / "defended", SMALL_GROUPS) as cluster:
        yield Reader(WORLD, cluster)


@pytest.fixture
def is_refused(undefended, defended):
    def check(attack, truth, rule, within=1e-4):
        assert np.abs(np.asarray(attack(undefended)) - np.asarray(truth)).max() < within
        with pytest.raises(Refused, match=rule):
            attack(defended)

    return check


@pytest.fixture
def is_withheld(undefended, defended):
    def check(attack, variant, truth):
        assert attack(undefended)[variant] == pytest.approx(truth, abs=1e-4)
        gleaned = attack(defended)
        assert np.isnan(gleaned[variant])
        assert not gleaned[COMMON].isna().any(), "ordinary variants are published"

    return check
