"""An export replaces an earlier one only when all of its files are on the disk."""

import os
import shutil
import subprocess
from contextlib import contextmanager

import pytest
from e2e.cluster import COFIT, HANG_TIMEOUT_S, NO_ADMISSION, Cluster, cofit, synth
from operating.test_file_access import STRANGER, give_away

FORMATS = {"scan.tsv": "tsv", "scan.tsv.gz": "tsv", "scan.ssf.gz": "ssf", "scan.parquet": "parquet"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("export-files")
    synth(folder / "data", sites=3, people=1500, variants=2000)
    with Cluster(folder / "data", folder / "state", NO_ADMISSION) as cluster:
        cluster.earlier = cluster.submit("--pheno", "height", "--chr", "1-8")
        cluster.later = cluster.submit("--pheno", "disease")
        cluster.wait(cluster.earlier)
        cluster.wait(cluster.later)
        yield cluster


def export(cluster, scan, out, kind="tsv", check=True):
    return cluster.run("scan", "results", scan, "--format", kind, "--out", out, check=check)


def contents(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir() if path.is_file()}


@contextmanager
def mounted(folder, *source):
    folder.mkdir()
    if subprocess.run(["mount", *source, folder]).returncode:
        pytest.skip("this needs the right to mount a small disk")
    try:
        yield folder
    finally:
        subprocess.run(["umount", "--lazy", folder])


def test_a_full_disk_leaves_the_earlier_export_as_it_was(cluster, tmp_path):
    export(cluster, cluster.later, tmp_path / "scan.ssf.gz", "ssf")
    sizes, outcomes = [len(file) for file in contents(tmp_path).values()], set()
    with mounted(tmp_path / "disk", "-t", "tmpfs", "-o", "size=2m", "tmpfs") as disk:
        out = disk / "scan.ssf.gz"
        for free in range(max(sizes) - 8192, sum(sizes) + 32768, 4096):
            (disk / "filler").unlink(missing_ok=True)
            export(cluster, cluster.earlier, out, "ssf")
            (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - free))
            before = contents(disk)
            has_failed = export(cluster, cluster.later, out, "ssf", check=False).returncode != 0
            assert (contents(disk) == before) == has_failed, free
            cluster.run("verify", out)
            outcomes.add(has_failed)
    assert outcomes == {True, False}


def test_a_power_cut_after_an_export_loses_none_of_its_files(cluster, tmp_path):
    image = tmp_path / "image"
    subprocess.run(["/sbin/mkfs.ext4", "-q", image, "16m"], check=True)
    with mounted(tmp_path / "disk", "-o", "loop", image) as disk:
        for name, kind in FORMATS.items():
            export(cluster, cluster.earlier, disk / name, kind)
            export(cluster, cluster.later, disk / name, kind)
            # A copy of the device has only what was synced.
            copy = shutil.copy(image, tmp_path / f"{name}.image")
            with mounted(tmp_path / f"{name}.disk", "-o", "loop", copy) as after:
                assert contents(disk).items() <= contents(after).items(), name


def test_an_export_keeps_a_private_files_mode_and_no_stale_companion(cluster, tmp_path):
    out = tmp_path / "scan.tsv.gz"
    export(cluster, cluster.earlier, out, "ssf")
    out.chmod(0o600)
    export(cluster, cluster.later, out)
    modes = {path.name: path.stat().st_mode & 0o777 for path in tmp_path.iterdir()}
    assert modes == {f"{out.name}{suffix}": 0o600 for suffix in ("", ".tbi", ".provenance.json")}


def test_an_export_goes_on_in_a_folder_that_its_caller_has_locked(cluster, tmp_path):
    words = ["scan", "results", cluster.later, "--out", tmp_path / "scan.tsv"]
    cofit(tmp_path, COFIT, *words, "--profile", cluster.profile, program="flock")


def test_an_export_through_a_link_verifies_under_both_names(cluster, tmp_path):
    target, link = tmp_path / "scan.tsv.gz", tmp_path / "latest.tsv.gz"
    export(cluster, cluster.earlier, target)
    link.symlink_to(target)
    export(cluster, cluster.later, link)
    for name in (target, link):
        cluster.run("verify", name, "--charter", cluster.state / "charter.toml")
        assert subprocess.check_output(["tabix", name, "12"])
    assert link.is_symlink()


@pytest.mark.parametrize("name", ["scan.tsv", "scan.ssf.gz", "scan.parquet"])
@pytest.mark.parametrize("options", [[], ["--json"]])
def test_standard_output_gets_only_the_export(cluster, tmp_path, name, options):
    export(cluster, cluster.later, tmp_path / name, FORMATS[name])
    words = ["scan", "results", cluster.later, "--format", FORMATS[name], "--out", "/dev/stdout"]

    def run(stdout):
        env = {**os.environ, "COFIT_PROFILE": str(cluster.profile)}
        command = [COFIT, *words, *options]
        return subprocess.run(command, stdout=stdout, env=env, check=True, timeout=HANG_TIMEOUT_S)

    with open(tmp_path / "redirected", "wb") as file:
        run(file)
    expected = (tmp_path / name).read_bytes()
    assert (tmp_path / "redirected").read_bytes() == expected == run(subprocess.PIPE).stdout


def test_an_export_keeps_the_owner_and_group_of_the_file_that_it_replaces(cluster, tmp_path):
    out = tmp_path / "scan.tsv.gz"
    out.touch(0o640)
    give_away(out)
    export(cluster, cluster.later, out)
    assert {(path.stat().st_uid, path.stat().st_gid) for path in tmp_path.iterdir()} == {STRANGER}
