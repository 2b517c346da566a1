import pytest

from .fixture import RELEASES, fixed_port_of


@pytest.fixture(params=sorted(RELEASES.iterdir()), ids=lambda path: path.name)
def release(request):
    """The folder of each earlier release's fixture, which the test may restore and start."""
    with fixed_port_of(request.param):
        yield request.param
