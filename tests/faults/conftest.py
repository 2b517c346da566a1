import itertools
from contextlib import ExitStack

import pytest

from .cohorts import draw_cohorts
from .postgres import Postgres
from .rig import CannotMount, Rig


@pytest.fixture(scope="session")
def data(tmp_path_factory):
    """Groups site01 to site03 and site04 to site06."""
    folder = tmp_path_factory.mktemp("faults") / "data"
    return draw_cohorts(folder, seed=11)


@pytest.fixture
def postgres():
    with Postgres() as ledger:
        yield ledger


@pytest.fixture
def new_rig(data, tmp_path):
    serial = itertools.count()
    with ExitStack() as rigs:

        def make(**options):
            try:
                return rigs.enter_context(Rig(data, tmp_path / f"rig{next(serial)}", **options))
            except CannotMount:
                pytest.skip("filling a disk needs the right to mount a small one")

        yield make


@pytest.fixture
def rig(new_rig):
    return new_rig()
