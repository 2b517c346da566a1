"""The ports that tests are given do not run out early."""

from e2e import ports


def test_a_run_of_ports_is_left_after_many_single_ones(monkeypatch):
    monkeypatch.setattr(ports, "FOR_TESTS", ports.FOR_TESTS[:200])
    monkeypatch.setattr(ports, "_given_out", set())
    monkeypatch.setattr(ports, "_START", 0)
    singles = {ports.free_port() for _ in range(60)}
    first = ports.free_port(12)
    assert len(singles) == 60 and singles.isdisjoint(range(first, first + 12))
