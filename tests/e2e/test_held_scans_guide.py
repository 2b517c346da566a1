"""The guide to held scans runs as it is printed."""

from .test_analysing import blocks, follow


def test_a_rebuild_and_an_approval_each_release_a_held_scan(tmp_path):
    printed = follow(blocks("held-scans.md"), tmp_path).stdout
    assert printed.count("is held: 0 of 500") == 2 and printed.count("is complete: 500 of 500") == 3
    assert "the trait height is the same as in scan" in printed
    assert "Changes were accepted at site03." in printed
