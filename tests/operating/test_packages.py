"""The wheel, the tarball and an install from git, each used outside the checkout without Rust.

They hold the program that the other tests run, so nothing is compiled. The release workflow sets
`COFIT_PACKAGES` to its own packages instead, and the install from git then compiles.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pandas as pd
import pytest
from e2e.cluster import COFIT, HANG_TIMEOUT_S, NO_ADMISSION, Cluster, require_no_node_under, synth
from e2e.consumers import offline_pip
from test_docs import broken_links

from .support import ROOT

RELEASE = os.environ.get("COFIT_PACKAGES")


def run(*command, **options):
    done = subprocess.run(command, capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def environment(folder):
    """Makes a new virtual environment, and returns its `bin` folder."""
    run(sys.executable, "-m", "venv", folder)
    return folder / "bin"


def check_demo(programs, folder):
    folder.mkdir()
    env = {"PATH": str(programs), "TMPDIR": folder, "COFIT_PORTS": os.environ["COFIT_PORTS"]}
    printed = run("cofit", "demo", cwd=folder, env=env, timeout=HANG_TIMEOUT_S)
    rows = pd.read_csv(folder / "cofit-demo.tsv", sep="\t")
    assert rows.ID[rows.LOG10P.idxmax()] in printed
    require_no_node_under(folder)


@pytest.fixture(scope="module")
def packages(tmp_path_factory):
    if RELEASE:
        return Path(RELEASE).resolve()
    folder = tmp_path_factory.mktemp("packages")
    run(
        ROOT / "deploy/package.sh",
        "--program",
        COFIT,
        "--out",
        folder,
        env=os.environ | offline_pip(),
    )
    return folder


@pytest.fixture(scope="module")
def wheel(packages, tmp_path_factory):
    programs = environment(tmp_path_factory.mktemp("wheel"))
    run(programs / "pip", "install", "--no-index", *packages.glob("*.whl"), env={"PATH": ""})
    return programs


def test_the_checksums_cover_both_packages(packages):
    assert run("sha256sum", "--check", "SHA256SUMS", cwd=packages).count(": OK") == 2


def test_the_wheels_python_package_finds_its_own_program(wheel, tmp_path):
    program = wheel / "cofit"
    data = synth(tmp_path / "data", program, sites=3, people=600, variants=50)
    code = """
import importlib.resources, sys, cofit
assert importlib.resources.files(cofit).joinpath("py.typed").is_file()
scan = cofit.connect(sys.argv[1]).submit("height", site_intercepts=True)
scan.wait()
scan.export("height.tsv")
try:
    scan.to_pandas()
except ModuleNotFoundError as error:
    print(error)
"""
    with Cluster(data, tmp_path / "state", NO_ADMISSION, program) as cluster:
        command = [wheel / "python", "-I", "-c", code, cluster.profile]
        assert "[analyst]" in run(*command, cwd=tmp_path, env={"PATH": ""})
    assert len(pd.read_csv(tmp_path / "height.tsv", sep="\t")) == 50


def test_the_tarball_has_the_wheels_program_which_runs_the_demo(packages, wheel, tmp_path):
    run("tar", "-xzf", *packages.glob("*.tar.gz"), "--strip-components=1", cwd=tmp_path)
    assert (tmp_path / "bin/cofit").read_bytes() == (wheel / "cofit").read_bytes()
    for source in [*ROOT.glob("deploy/systemd/*"), *ROOT.glob("deploy/slurm/*")]:
        copy = tmp_path / source.relative_to(ROOT)
        assert copy.read_bytes() == source.read_bytes()
        assert os.access(copy, os.X_OK) == os.access(source, os.X_OK)
    check_demo(tmp_path / "bin", tmp_path / "elsewhere")


def test_the_tarballs_links_work_and_its_changelog_has_this_release(packages, tmp_path):
    run("tar", "-xzf", *packages.glob("*.tar.gz"), "--strip-components=1", cwd=tmp_path)
    assert not [f"{page}: {it}" for page in tmp_path.rglob("*.md") for it in broken_links(page)]
    assert "](docs/limits.md)" in (tmp_path / "README.md").read_text()
    changelog = (tmp_path / "CHANGELOG.md").read_text()
    version = run(tmp_path / "bin/cofit", "--version").split()[1]
    assert changelog.split("\n## ")[1].startswith(version)
    for step in ROOT.glob("changes/*.upgrade.md"):
        assert step.read_text().partition("[")[0].splitlines()[0] in changelog


def test_an_install_from_git_runs_the_demo_or_says_that_it_needs_rust(tmp_path):
    # A new repository has the working tree's edits, and works where the source came without one.
    source = tmp_path / "source"
    shutil.copytree(ROOT, source, ignore=shutil.ignore_patterns(".*", "target", "__pycache__"))
    run("git", "init", cwd=source)
    run("git", "add", ".", cwd=source)
    run("git", "-c", "user.name=t", "-c", "user.email=t@example.org", "commit", "-m.", cwd=source)
    programs = environment(tmp_path / "env")
    install = [programs / "pip", "install", f"git+{source.as_uri()}"]

    (programs / "git").symlink_to(shutil.which("git"))
    env = os.environ | offline_pip()
    refused = subprocess.run(
        install, capture_output=True, text=True, env=env | {"PATH": str(programs)}
    )
    assert refused.returncode != 0 and "cannot build cofit without Rust" in refused.stderr

    run(*install, env=env | ({} if RELEASE else {"COFIT_PROGRAM": COFIT}))
    shutil.rmtree(source)
    run(programs / "python", "-I", "-c", "from cofit import connect")
    check_demo(programs, tmp_path / "elsewhere")
