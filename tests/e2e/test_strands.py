"""No freeze is taken while a site's A/T and C/G SNPs are on another strand than the others'."""

import re
import shutil
from contextlib import closing
from pathlib import Path

import pytest
from known_issues.study import MODEL, Study, call, snps, write_records
from known_issues.support import estimates
from oracle import Variant

from .cluster import NO_ADMISSION, Cluster, Failed, cofit, synth, until
from .cohorts import declare
from .test_site_errors import assert_only, verdicts

PALINDROMIC = [Variant("1", 2_000_000 + 1000 * k, *("AT", "CG")[k % 2]) for k in range(40)]
GENOTYPES_TABLE = r"(?s)\[genotypes\]\n.*?(?=\n\[\w|\Z)"


def write_flipped(study, sites):
    study.write()
    for site in sites:
        flipped = {v: list(map(call, 2 - study.dosages[v][study.at(site)])) for v in PALINDROMIC}
        path = study.file("genotypes.vcf.gz", site)
        write_records(path, study.ids(site), study.calls(site) | flipped)
    return study.data


def refusal(cluster):
    with pytest.raises(Failed, match="A/T and C/G SNPs") as failure:
        cluster.up()
    assert "exclude_palindromic" in str(failure.value)
    return str(failure.value)


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path / "data", tmp_path / "state", NO_ADMISSION)
    yield cluster
    cluster.close()


def test_a_large_flipped_site_is_named_and_can_correct_its_files(cluster, tmp_path):
    study = Study(tmp_path, snps(200) + PALINDROMIC, sites=3, people=[100, 1000, 100])
    write_flipped(study, "b")
    said = refusal(cluster)
    assert "SNPs of site b are on another strand" in said and not re.search(r"site [ac]\b", said)
    study.write()
    cluster.up()
    rows = estimates(cluster, *MODEL.arguments())
    assert len(rows) == 240 and not study.first_wrong(rows)


def test_a_flipped_site_can_leave_those_snps_out(tmp_path):
    study = Study(tmp_path, snps(200) + PALINDROMIC)
    with closing(Cluster(write_flipped(study, "a"), tmp_path / "state")) as cluster:
        assert "SNPs of site a are" in refusal(cluster)
        config, table = cluster.config("a-gateway"), "[genotypes]\n"
        config.write_text(config.read_text().replace(table, table + "exclude_palindromic = true\n"))
        cofit("import", "--gateway", config)
        cluster.up()
        study.accept_without(PALINDROMIC)
        rows = estimates(cluster, *MODEL.arguments())
        assert len(rows) == 240 and not study.first_wrong(rows)


def write_batches(study, flipped):
    """Gives site a two files of people, the first of which has these SNPs on the other strand."""
    other_strand = {v: list(map(call, 2 - study.dosages[v][study.at("a")])) for v in flipped}
    files = [(study.calls() | other_strand, slice(120)), (study.calls(), slice(120, None))]
    for number, (records, people) in enumerate(files):
        part = {variant: cells[people] for variant, cells in records.items()}
        write_records(study.file(f"genotypes.{number}.vcf.gz"), study.ids()[people], part)


def test_snps_that_are_flipped_in_one_of_a_sites_files_are_left_out(cluster, tmp_path):
    study = Study(tmp_path, snps(200) + PALINDROMIC)
    study.write(own_genotypes="a")
    write_batches(study, PALINDROMIC)
    cluster.up()
    without = Study(tmp_path / "without", snps(200) + PALINDROMIC)
    for variant in PALINDROMIC:
        without.dosages[variant][without.at("a")] = float("nan")

    def notices_of_a_scan(truth):
        rows = estimates(cluster, *MODEL.arguments())
        assert len(rows) == 240 and not truth.first_wrong(rows)
        cluster.wait(scan := cluster.submit(*MODEL.arguments()))
        return [text for text in cluster.scan_status(scan)["notices"] if "strands" in text]

    (notice,) = notices_of_a_scan(without)
    assert notice.startswith("site a: its files of different people") and ".vcf" not in notice
    write_batches(study, [])
    cluster.up()
    assert not notices_of_a_scan(study)


def move_genotypes_to_workers(cluster, sites):
    for site in sites:
        gateway, worker = (cluster.config(f"{site}-{node}") for node in ("gateway", "worker-1"))
        table = re.search(GENOTYPES_TABLE, gateway.read_text())[0]
        gateway.write_text(gateway.read_text().replace(table, ""))
        worker.write_text(worker.read_text() + "\n" + table)


def test_a_freeze_fails_if_no_node_names_the_list(cluster, tmp_path):
    study = Study(tmp_path, snps(200) + PALINDROMIC, sites=3)
    write_flipped(study, "c")
    refusal(cluster)
    for gateway in (cluster.config(f"{site}-gateway") for site in study.sites):
        gateway.write_text(re.sub(GENOTYPES_TABLE, "", gateway.read_text()))
    for node in cluster.nodes():
        cluster.start(node["name"])
    done = freeze_once_ready(cluster)
    assert done.returncode != 0 and "add `[genotypes]`" in done.stderr


def test_a_worker_knows_the_list_if_no_gateway_does(cluster, tmp_path):
    study = Study(tmp_path, snps(200) + PALINDROMIC, sites=3)
    write_flipped(study, "c")
    refusal(cluster)
    move_genotypes_to_workers(cluster, study.sites)
    for node in cluster.nodes():
        cluster.start(node["name"])
    until(lambda: cluster.run("doctor", check=False).returncode == 0, "the sites are ready")
    done = cluster.run("freeze", "--variants", study.data / "variants.tsv", check=False)
    assert done.returncode != 0 and "SNPs of site c are" in done.stderr


def test_evenly_divided_sites_are_stopped(cluster, tmp_path):
    write_flipped(Study(tmp_path, snps(200) + PALINDROMIC, sites=4), "ab")
    assert "neither strand has a majority" in refusal(cluster)


def test_a_flipped_site_is_told_from_distant_ancestries(cluster, tmp_path):
    error = {"preset": "diverse", "site-error": "site03:ambiguous-strand"}
    synth(tmp_path / "data", sites=4, people=2000, variants=1500, **error)
    assert "SNPs of site site03 are on another strand" in refusal(cluster)


def wait_until_ready(cluster):
    until(lambda: cluster.run("doctor", check=False).returncode == 0, "the sites are ready")


def freeze_once_ready(cluster):
    wait_until_ready(cluster)
    return freeze(cluster)


@pytest.mark.parametrize("holder", ["gateway", "worker"])
def test_no_freeze_is_taken_while_no_site_can_read_the_list(cluster, tmp_path, holder):
    study = Study(tmp_path, snps(200) + PALINDROMIC, sites=3)
    write_flipped(study, "c")
    refusal(cluster)
    if holder == "worker":
        move_genotypes_to_workers(cluster, study.sites)
    for node in cluster.nodes():
        cluster.start(node["name"])
    assert "SNPs of site c are" in freeze_once_ready(cluster).stderr
    listed = cluster.state / "variants.tsv"
    aside = listed.rename(listed.with_suffix(".aside"))
    done = freeze(cluster)
    assert done.returncode != 0 and "no site can read this freeze's variant list" in done.stderr
    aside.rename(listed)
    assert "SNPs of site c are" in freeze(cluster).stderr


def freeze(cluster):
    return cluster.run("freeze", "--variants", cluster.data / "variants.tsv", check=False)


def test_flips_too_few_to_stop_a_freeze_are_missing_at_their_site(cluster, tmp_path):
    palindromic = [Variant("1", 2_000_000 + 1000 * k, "A", "T") for k in range(400)]
    study, flipped = Study(tmp_path, snps(600) + palindromic), palindromic[::16]
    for variant in flipped:
        study.dosages[variant] = 1.0 * study.random.binomial(2, 0.05, 1500)
        study.dosages[variant][study.at("c")] = 2 - study.dosages[variant][study.at("c")]
    study.write()
    cluster.up()
    assert_only(verdicts(cluster, *MODEL.arguments()), {"c": "seem to count the other allele"})
    for variant in flipped:
        study.dosages[variant][study.at("c")] = float("nan")
    rows = estimates(cluster, *MODEL.arguments())
    assert len(rows) == 1000 and not study.first_wrong(rows)


def test_a_local_cluster_freezes_again_if_an_earlier_release_made_its_freeze(cluster, tmp_path):
    Study(tmp_path, sites=3).write()
    cluster.up()
    (note,) = cluster.state.rglob("last-freeze.toml")
    now = note.read_text()
    note.write_text(re.sub("has_compared_strands.*\n", "", now))
    words = ("local", "up", cluster.data, "--state", cluster.state)
    assert "variants at 3 sites" in cofit(*words).stderr
    assert "variants at 3 sites" not in cofit(*words).stderr


@pytest.mark.parametrize("dosage", [0, 2])
def test_one_mans_genotypes_on_x_do_not_decide_a_freeze(cluster, tmp_path, dosage):
    palindromic = [Variant("X", 5_000_500 + 5000 * k, *("AT", "CG")[k % 2]) for k in range(40)]
    study = Study(tmp_path, snps(200, "X", 5_000_000) + palindromic, sites=3)
    for variant in study.dosages:
        study.dosages[variant] = 2.0 * study.random.binomial(1, 0.2, 900)
    for variant in palindromic:
        study.dosages[variant][:300] = [dosage, *study.random.permutation([2] * 150 + [0] * 149)]
    study.write()
    for site in study.sites:
        declare(study.file("", site), sex="ploidy")
    cluster.up()


def test_no_scan_runs_on_an_earlier_freeze_of_outvoted_genotypes(cluster, tmp_path):
    """Sites b and c first lack their A/T and C/G SNPs, so nobody can outvote site a."""
    study = Study(tmp_path, snps(200) + PALINDROMIC, sites=3)
    write_flipped(study, "a")
    for site in "bc":
        records = {v: cells for v, cells in study.calls(site).items() if v not in PALINDROMIC}
        write_records(study.file("genotypes.vcf.gz", site), study.ids(site), records)
    cluster.up()
    assert estimates(cluster, *MODEL.arguments())

    def give_files(name_of):
        for site in "bc":
            nodes = [node["name"] for node in cluster.nodes(site=site)]
            list(map(cluster.kill, nodes))
            shutil.copy(tmp_path / name_of(site), study.file("genotypes.vcf.gz", site))
            list(map(cluster.start, nodes))
        wait_until_ready(cluster)

    for site in "bc":
        shutil.copy(study.file("genotypes.vcf.gz", site), tmp_path / f"{site}-old")
        write_records(tmp_path / f"{site}-new", study.ids(site), study.calls(site))
    give_files("{}-new".format)
    assert "SNPs of site a are" in freeze(cluster).stderr
    # The earlier freeze could now run again, and site a loses its own note.
    give_files("{}-old".format)
    cluster.kill("a-gateway")
    for folder in ["state_dir", "history_dir"]:
        shutil.rmtree(Path(cluster.node(name="a-gateway")[folder]) / "outvoted", ignore_errors=True)
    cluster.start("a-gateway")
    outcome = cluster.outcome(cluster.submit(*MODEL.arguments()))
    assert (outcome["state"], outcome["published"]) == ("failed", 0)
    assert "genotypes of site a are on another strand" in outcome["reason"]
    assert freeze_once_ready(cluster).returncode == 0
    assert estimates(cluster, *MODEL.arguments())
