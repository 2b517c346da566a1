"""The manual's short guides run as they are printed, and print what they show."""

import gzip
import tempfile
from pathlib import Path

from .printed import require_real_output, unprinted
from .test_analysing import blocks, follow


def output_of(page, tmp_path):
    printed = follow(["exec 2>&1\nset +x\n", *blocks(page)], tmp_path).stdout
    require_real_output(printed, page)
    return printed


def test_output_that_was_not_printed_is_found():
    page = "Run it.\n\n    12 rows in\n    a.tsv … all verified\n"
    assert not unprinted(page, "500 rows in a.tsv, and all verified")
    assert unprinted(page, "500 rows in a.tsv, and none verified") == ["all verified"]
    assert unprinted(page, "all verified, and 500 rows in a.tsv") == ["all verified"]


def test_a_declaration_and_a_code_let_a_sites_files_pass(tmp_path):
    printed = output_of("preparing-data.md", tmp_path)
    assert printed.count("FAILED") == 1 and "496 variants matched" in printed
    assert any((tmp_path / "site/state/store").iterdir())


def test_a_model_is_built_and_an_array_imputed_from_it(tmp_path):
    output_of("imputation.md", tmp_path)
    assert b";IMPUTED\tDS\t" in gzip.decompress((tmp_path / "imputed.vcf.gz").read_bytes())


def test_a_rebuild_and_an_approval_each_release_a_held_scan(tmp_path):
    printed = output_of("held-scans.md", tmp_path)
    assert printed.count("is held: 0 of 500") == 2 and printed.count("is complete: 500 of 500") == 3
    assert "the trait height is the same as in scan" in printed
    assert "Changes were accepted at site03." in printed


def test_a_withdrawal_holds_a_repeat_until_a_rebuild(tmp_path):
    printed = follow(blocks("withdrawals.md"), tmp_path).stdout
    assert printed.count("is held: 0 of 500") == 1 and "people      19141" in printed


def test_a_scan_is_retired_exported_and_recalled(tmp_path, monkeypatch):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as remote:
        monkeypatch.setenv("REMOTE", remote)
        output_of("ledger.md", tmp_path)
        assert any(Path(remote).glob("*.rows"))
    assert (tmp_path / "height.tsv").read_text().count("\n") == 501


def test_the_sites_and_a_backup_each_bring_the_results_back(tmp_path):
    printed = output_of("backups.md", tmp_path)
    assert "backup holds" in printed and "entries were checked" in printed
    exports = {(tmp_path / f"{it}.tsv").read_text() for it in ["refilled", "restored", "accepted"]}
    assert [export.count("\n") for export in exports] == [501]
    assert "the backup is from Monday" in (tmp_path / "accepted.tsv.provenance.json").read_text()
