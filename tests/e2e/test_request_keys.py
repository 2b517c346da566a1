"""Submitting again with the same request key gives the same scan."""

import json
import os
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from operating.test_charter import GATEWAY, WORKER, profile, rotate

from .cluster import COFIT, Cluster, cofit, synth, until
from .settings import amend, settings_of


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("keys")
    synth(folder / "data", sites=3, people=900, variants=200)
    with Cluster(folder / "data", folder / "state", policy="none", coordinators=2) as cluster:
        yield cluster


def count_scans(cluster):
    return len(json.loads(cluster.run("scan", "list", "--json").stdout)["scans"])


def test_concurrent_and_later_submissions_give_one_scan(cluster):
    def submit(_=None):
        return cluster.submit("--pheno", "height", "--request-key", "week 1", "--name", "Height")

    before = count_scans(cluster)
    with ThreadPoolExecutor(4) as pool:
        (scan,) = set(pool.map(submit, range(4)))
    cluster.wait(scan)
    cluster.run("freeze", "--variants", cluster.state / "variants.tsv")
    assert submit() == scan and count_scans(cluster) == before + 1
    assert cluster.scan_status(scan)["name"] == "Height"


def test_without_a_key_a_repeat_is_a_new_scan(cluster):
    assert cluster.submit("--pheno", "height") != cluster.submit("--pheno", "height")


def test_a_key_cannot_be_used_for_another_model(cluster):
    scan = cluster.submit("--pheno", "height", "--request-key", "once")
    other = ["--pheno", "height", "--covar", "age", "--request-key", "once"]
    done = cluster.run("scan", "submit", *other, check=False)
    assert done.returncode != 0 and f"belongs to scan {scan}" in done.stderr


def test_a_command_without_firth_does_not_get_a_scan_with_it(cluster):
    words = "--pheno", "disease", "--request-key", "with Firth"
    scan = cluster.submit(*words, "--firth", "fallback")
    done = cluster.run("scan", "submit", *words, check=False)
    assert done.returncode != 0 and "has --firth fallback" in done.stderr
    assert cluster.submit(*words, "--firth", "fallback") == scan


def test_one_key_covers_several_traits(cluster):
    words = ["scan", "submit", "--pheno", "height,disease", "--request-key", "both", "--json"]
    first, second = (json.loads(cluster.run(*words).stdout)["ids"] for _ in range(2))
    assert first == second and len(set(first)) == 2


@pytest.mark.parametrize(
    "change",
    [
        ["--chr", "6"],
        [],
        ["--chr", "2", "--on-site-loss", "reduce"],
        ["--chr", "2", "--sites", "site01,site02"],
    ],
)
def test_a_key_never_gives_a_scan_of_something_else_even_after_a_freeze(cluster, change):
    words = ["--pheno", "height", "--request-key", f"locus {' '.join(change)}"]
    scan = cluster.submit(*words, "--chr", "2")
    cluster.wait(scan)
    for _ in range(2):
        done = cluster.run("scan", "submit", *words, *change, check=False)
        assert done.returncode != 0 and f"belongs to scan {scan}" in done.stderr
        cluster.run("freeze", "--variants", cluster.state / "variants.tsv")
        assert cluster.submit(*words, "--chr", "2") == scan


def test_a_key_finds_a_trait_whether_it_is_alone_or_among_others(cluster):
    def submit(traits, key):
        words = ["scan", "submit", "--pheno", traits, "--request-key", key, "--json"]
        answer = json.loads(cluster.run(*words).stdout)
        return answer.get("ids") or [answer["id"]]

    assert submit("height", "grows") == submit("height,disease", "grows")[:1]
    assert submit("height,disease", "shrinks")[1:] == submit("disease", "shrinks")


def test_a_key_finds_its_scan_after_a_freeze_that_lacks_its_variants(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=200)
    with Cluster(data, tmp_path / "state", policy="none") as cluster:
        words = ["--pheno", "height", "--chr", "1", "--request-key", "first"]
        scan = cluster.submit(*words)
        cluster.wait(scan)
        cluster.down()
        listed = cluster.state / "variants.tsv"
        lines = listed.read_text().splitlines(keepends=True)
        for path in (listed, data / "variants.tsv"):
            path.write_text("".join(line for line in lines if not line.startswith("1\t")))
        cluster.up()
        cluster.run("freeze", "--variants", listed)
        assert cluster.run("scan", "submit", *words[:4], check=False).returncode != 0
        assert cluster.submit(*words) == scan


def test_a_key_that_extends_another_does_not_hide_it(cluster):
    first = cluster.submit("--pheno", "height", "--request-key", "study")
    cluster.submit("--pheno", "height", "--covar", "age", "--request-key", "study/height")
    assert cluster.submit("--pheno", "height", "--request-key", "study") == first


def test_lists_may_come_from_a_pipe(cluster):
    words = ["scan", "submit", "--request-key", "piped"]
    ids = [line.split()[2] for line in (cluster.state / "variants.tsv").read_text().splitlines()]
    first = cluster.run(*words, "--traits", "/dev/stdin", input="height\nbmi\n").stdout
    assert len(first.splitlines()) == 2
    words = ["scan", "submit", "--request-key", "few", "--pheno", "height,bmi"]
    words += ["--extract", "/dev/stdin"]
    first, again = (cluster.run(*words, input="\n".join(ids[1:5])).stdout for _ in range(2))
    assert first == again


def test_a_dry_run_of_several_traits_says_that_it_judges_each_alone(cluster):
    said = cluster.run("scan", "submit", "--pheno", "height,bmi", "--dry-run").stdout
    assert said.count("not compared with the other traits") == 2


def test_a_command_runs_while_its_caller_locks_the_charters_folder(cluster, tmp_path):
    charter = shutil.copy(cluster.state / "charter.toml", tmp_path)
    key = cluster.state / "keys/analyst.key"
    (tmp_path / "analyst.toml").write_text(f'charter = "{charter}"\nkey = "{key}"\n')
    new_key = cofit("key", "new", tmp_path / "new.key").stdout.strip()
    cofit("charter", "add", cluster.state / "charter.toml", "--analyst", f"new,{new_key}")
    latest = tmp_path / "charter.toml.latest"
    words = ["scan", "submit", "--pheno", "height", "--profile", tmp_path / "analyst.toml"]
    until(lambda: cofit(*words) and latest.exists(), "the analyst to learn of the amendment")
    latest.unlink()
    subprocess.run(["flock", tmp_path, COFIT, *words], check=True, timeout=120)


def test_a_key_rejects_options_that_select_more_only_on_a_new_freeze(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=400)
    lines = (data / "variants.tsv").read_text().splitlines(keepends=True)
    fewer = [line for line in lines if not line.startswith("22\t")]
    assert fewer != lines
    (data / "variants.tsv").write_text("".join(fewer))
    with Cluster(data, tmp_path / "state", policy="none") as cluster:
        words = {n: ["--pheno", "height", "--request-key", f"to {n}", "--chr"] for n in (21, 22)}
        scans = {n: cluster.submit(*words[n], f"1-{n}") for n in words}
        assert cluster.submit(*words[21], "1-20,21") == scans[21]
        for scan in scans.values():
            cluster.wait(scan)
        (data / "variants.tsv").write_text("".join(lines))
        cluster.up()
        assert {n: cluster.submit(*words[n], f"1-{n}") for n in words} == scans
        done = cluster.run("scan", "submit", *words[21], "1-22", check=False)
        assert done.returncode != 0 and f"belongs to scan {scans[21]}" in done.stderr


def test_simultaneous_submissions_alone_and_in_a_list_give_one_scan(cluster, tmp_path):
    """Both commands wait for their list of variants until both have found the key unused."""
    lines = (cluster.state / "variants.tsv").read_text().splitlines()
    ids = "\n".join(line.split("\t")[2] for line in lines[1:9])

    def submit(traits, pipe):
        words = ["--pheno", traits, "--request-key", "race", "--extract", pipe, "--json"]
        answer = json.loads(cluster.run("scan", "submit", *words).stdout)
        return answer.get("ids") or [answer["id"]]

    before, pipes = count_scans(cluster), [tmp_path / "alone", tmp_path / "list"]
    for pipe in pipes:
        os.mkfifo(pipe)
    with ThreadPoolExecutor(2) as pool:
        answers = pool.map(submit, ["height", "height,disease"], pipes)
        with open(pipes[0], "w") as first, open(pipes[1], "w") as second:
            first.write(ids)
            second.write(ids)
        alone, listed = answers
    assert alone == listed[:1] and count_scans(cluster) == before + 2


@pytest.mark.parametrize("attempt", range(3))
def test_one_key_is_not_accepted_for_two_traits_at_once(cluster, tmp_path, attempt):
    """Both commands wait for their list of variants until both have found the key unused."""
    lines = (cluster.state / "variants.tsv").read_text().splitlines()
    ids = "\n".join(line.split("\t")[2] for line in lines[1:9])

    def submit(trait, listed, **how):
        words = ["--pheno", trait, "--request-key", f"two traits {attempt}", "--extract", listed]
        return cluster.run("scan", "submit", *words, check=False, **how)

    before, traits = count_scans(cluster), ["height", "bmi"]
    pipes = [tmp_path / trait for trait in traits]
    for pipe in pipes:
        os.mkfifo(pipe)
    with ThreadPoolExecutor(2) as pool:
        answers = pool.map(submit, traits, pipes)
        with open(pipes[0], "w") as first, open(pipes[1], "w") as second:
            first.write(ids)
            second.write(ids)
        (trait, won), (_, lost) = sorted(zip(traits, answers), key=lambda one: one[1].returncode)
    assert won.returncode == 0 and f"belongs to scan {won.stdout.strip()}" in lost.stderr
    assert submit(trait, "/dev/stdin", input=ids).stdout == won.stdout
    assert count_scans(cluster) == before + 1


def test_simultaneous_keys_that_only_begin_alike_all_get_their_scans(cluster):
    def submit(number):
        return cluster.submit("--pheno", "height", "--request-key", f"alike/{number}")

    with ThreadPoolExecutor(8) as pool:
        assert len(set(pool.map(submit, range(8)))) == 8


def test_a_submission_that_stops_halfway_names_its_scans_and_its_key(cluster):
    """The coordinator rejects the second trait, whose name makes its key too long."""
    key = "k" * 2041
    words = ["scan", "submit", "--request-key", key, "--pheno"]
    done = cluster.run(*words, "height,disease", check=False)
    assert done.returncode == 1 and f"--request-key {key}" in done.stderr
    assert cluster.submit(*words[2:], "height") in done.stderr


def test_a_submission_that_stops_halfway_is_repeated_with_the_key_that_it_made(cluster):
    """The coordinator rejects the second trait, whose name has a character that no key may have."""
    before, words = count_scans(cluster), ["scan", "submit", "--json", "--pheno"]
    mistyped = [*words, "height,dis\x7fease,bmi"]
    done = cluster.run(*mistyped, check=False)
    assert done.returncode == 1 and count_scans(cluster) == before + 1
    key = ["--request-key", re.search(r"--request-key (\w{32})", done.stderr)[1]]
    assert cluster.run(*mistyped, *key, check=False).stderr == done.stderr

    cluster.run("freeze", "--variants", cluster.state / "variants.tsv")
    ids = json.loads(cluster.run(*words, "height,disease,bmi", *key).stdout)["ids"]
    assert ids[0] in done.stderr and len(set(ids)) == 3 and count_scans(cluster) == before + 3


def test_commands_with_the_first_charter_follow_a_sites_new_key(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=200)
    with Cluster(data, tmp_path / "state", policy="none") as cluster:
        file, key = cluster.state / "charter.toml", settings_of(cluster.profile)["key"]
        first, second = (
            profile(tmp_path, name, shutil.copy(file, tmp_path / f"{name}.charter"), key)
            for name in ("first", "second")
        )
        _, new_key = rotate(cluster, GATEWAY, "site", "site02", file)
        amend(cluster.config(WORKER), gateway_key=new_key)
        until(lambda: "switched to the new key" in cluster.log(GATEWAY), "the new key")
        cluster.run("freeze", "--variants", cluster.state / "variants.tsv")
        words = ["--pheno", "height", "--request-key", "study"]
        scan = cluster.submit(*words)
        cluster.wait(scan)
        assert cofit("scan", "submit", *words, "--profile", first).stdout.strip() == scan
        assert "height" in cofit("traits", "--profile", second).stdout
