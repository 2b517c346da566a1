"""Each module gets its own clusters, and so its own history of scans."""

import numpy as np
import pytest
from e2e.cluster import NO_ADMISSION, SMALL_GROUPS, Cluster

from .world import COMMON, WORLD, Held, Reader


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    return WORLD.write(tmp_path_factory.mktemp("attacks") / "data")


@pytest.fixture(scope="module")
def undefended(data):
    with Cluster(data, data.parent / "undefended", {**NO_ADMISSION, "min_carriers": 0}) as cluster:
        yield Reader(WORLD, cluster)


@pytest.fixture(scope="module")
def standard(data):
    with Cluster(data, data.parent / "standard", SMALL_GROUPS) as cluster:
        yield Reader(WORLD, cluster)


@pytest.fixture(scope="module")
def strict(data):
    with Cluster(data, data.parent / "strict", {"min_carriers": 20}, policy="strict") as cluster:
        yield Reader(WORLD, cluster)


@pytest.fixture
def is_held(undefended):
    """Checks that an attack finds the truth without the checks, and is held with them."""

    def check(attack, truth, reason, *defended, within=1e-4):
        assert np.abs(np.asarray(attack(undefended)) - np.asarray(truth)).max() < within
        for reader in defended:
            with pytest.raises(Held, match=reason):
                attack(reader)

    return check


@pytest.fixture
def is_withheld(undefended):
    """Checks that an attack on one variant works without the checks, and finds no row with them."""

    def check(attack, variant, truth, defended, within=1e-4):
        assert attack(undefended)[variant] == pytest.approx(truth, abs=within)
        gleaned = attack(defended)
        assert np.isnan(gleaned[variant])
        assert not gleaned[COMMON].isna().any(), "ordinary variants are published"

    return check
