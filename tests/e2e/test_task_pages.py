"""The manual's short guides run as they are printed."""

from .test_analysing import blocks, follow


def test_a_rebuild_and_an_approval_each_release_a_held_scan(tmp_path):
    printed = follow(blocks("held-scans.md"), tmp_path).stdout
    assert printed.count("is held: 0 of 500") == 2 and printed.count("is complete: 500 of 500") == 3
    assert "the trait height is the same as in scan" in printed
    assert "Changes were accepted at site03." in printed


def test_a_withdrawal_holds_a_repeat_until_a_rebuild(tmp_path):
    printed = follow(blocks("withdrawals.md"), tmp_path).stdout
    assert printed.count("is held: 0 of 500") == 1 and "people      19141" in printed


def test_the_sites_and_a_backup_each_bring_the_results_back(tmp_path):
    printed = follow(blocks("backups.md"), tmp_path).stdout
    assert "backup holds" in printed and "entries were checked" in printed
    refilled, restored = ((tmp_path / it).read_text() for it in ["refilled.tsv", "restored.tsv"])
    assert refilled == restored and refilled.count("\n") == 501
