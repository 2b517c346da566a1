"""The guide works, command by command, at the default thresholds; and the settings page is whole."""

import re
import shutil

import pytest
from e2e.cluster import cofit, synth
from e2e.cohorts import restore_ref
from e2e.printed import require_real_output
from oracle import Data, Scan, compare

from .guide import PAGES, SITES, Machines, steps
from .support import ROOT


def test_the_guide_from_keys_to_upgrades(tmp_path):
    data = synth(tmp_path / "data", sites=4, people=24000, variants=300)
    restore_ref(data / "sites/site02/genotypes", data / "variants.tsv")
    with Machines(tmp_path / "machines", IID="s1p7") as machines:
        for folder, site in zip(sorted((data / "sites").iterdir()), [*SITES, "east"]):
            shutil.copytree(
                folder.rename(folder.with_name(site)), machines.home(site), dirs_exist_ok=True
            )
        shutil.rmtree(data / "sites/east")
        printed = [(command, machines.run(machine, command)) for machine, command in steps()]
        require_real_output("".join(output for _, output in printed), *PAGES)
        ada, ben = machines.home("ada"), machines.home("ben")

        scan = Scan("disease", ["age", "sex", "PC1", "PC2"], site_intercepts=True, min_carriers=20)
        compare(Data(data), scan, ada / "disease.tsv").require()
        # The withdrawal took effect, and the rotated site and the sharded one both took part.
        rows = [line.split("\t") for line in (ben / "height.tsv").read_text().splitlines()]
        people, sites = rows[1][rows[0].index("N")], rows[1][rows[0].index("SITES")]
        tables = [path.read_text().splitlines()[1:] for path in data.glob("sites/*/phenotypes.tsv")]
        measured = sum(line.split("\t")[3] != "NA" for lines in tables for line in lines)
        assert int(people) < measured and sites == ",".join(SITES)

        (requests,) = (output for command, output in printed if "(scan|dry run)" in command)
        assert "by ada on north,south,west: trait disease; covariates age,sex,PC1,PC2" in requests
        revoked = cofit("scan", "list", "--profile", ben / "analyst.toml", check=False)
        assert revoked.returncode != 0 and "key" in revoked.stderr


def test_a_step_that_fails_is_noticed(tmp_path):
    with Machines(tmp_path) as machines, pytest.raises(AssertionError, match="nowhere.key"):
        machines.run("hub", "cofit key show nowhere.key | cat\n")


def documented(title):
    page = (ROOT / "docs/settings.md").read_text()
    table = page.partition(f"\n## {title}\n")[2].partition("\n## ")[0]
    return set(re.findall(r"(?m)^\| \**`(\w+)`", table))


@pytest.mark.parametrize(
    "title", ["Analyst", "Coordinator", "Gateway", "Worker", "Custodian", "Genotypes", "Imputation"]
)
def test_every_setting_is_documented(tmp_path, title):
    """The error for an unknown setting lists the known ones."""
    config, is_table = tmp_path / "settings.toml", title in ("Genotypes", "Imputation")
    config.write_text(f"[{title.lower()}]\n" * is_table + "nonsense = 1\n")
    role = "gateway" if is_table else title.lower()
    words = ("scan", "list", "--profile") if role == "analyst" else (role, "--config")
    known = cofit(*words, config, check=False).stderr.partition("expected")[2]
    assert set(re.findall(r"`(\w+)`", known)) == documented(title) != set()


@pytest.mark.parametrize(
    "command",
    ["charter accept", "phenotypes confirm", "qc --out x", "site check", "withdrawals review"],
)
@pytest.mark.parametrize("option", ["--config", "--gateway"])
def test_a_sites_commands_take_its_settings_by_either_name(tmp_path, command, option):
    absent = tmp_path / "absent.toml"
    assert f"cannot read {absent}" in cofit(*command.split(), option, absent, check=False).stderr
