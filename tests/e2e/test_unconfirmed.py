"""While most sites are away, every client marks an unfinished scan's state as unconfirmed."""

import json
import subprocess
from contextlib import contextmanager

import pytest

from .browser import Browser, login_link
from .cluster import COFIT, HANG_TIMEOUT_S, NO_ADMISSION, Cluster, synth, until
from .test_python import Analyst

AWAY = ("site01-gateway", "site02-gateway")
DOUBT = "the scan's state may be out of date"


@contextmanager
def stalled_study(folder):
    """Gives a cluster whose scan `early` is complete, and whose study `paper` cannot finish."""
    data = synth(folder / "data", sites=3, people=1500, variants=100)
    (table := folder / "study.csv").write_text("name,pheno\ntall,height\nill,disease\n")
    with Cluster(data, folder / "state", NO_ADMISSION) as cluster:
        cluster.early = cluster.submit("--pheno", "age", "--name", "early")
        cluster.wait(cluster.early)
        cluster.kill("site03-worker-1")
        cluster.run("study", "submit", table, "--name", "paper")
        cluster.tall = study_status(cluster)[1]["scans"][0]["id"]
        yield cluster


def study_status(cluster):
    done = cluster.run("study", "status", "paper", "--json", check=False)
    return done, json.loads(done.stdout)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with stalled_study(tmp_path_factory.mktemp("unconfirmed")) as cluster:
        for name in AWAY:
            cluster.kill(name)
        yield cluster


def test_a_studys_status_is_shown_and_the_command_fails(cluster):
    done, status = study_status(cluster)
    assert done.returncode == 1 and DOUBT in done.stderr and status["unconfirmed"]
    assert [scan["unconfirmed"] for scan in status["scans"]] == [True, True]
    done = cluster.run("study", "status", "paper", check=False)
    assert done.returncode == 1 and f"all scans (notice): {DOUBT}" in done.stdout


def test_a_studys_export_says_that_its_scans_may_have_finished(cluster, tmp_path):
    done = cluster.run("study", "export", "paper", "--out", tmp_path, check=False)
    assert done.returncode == 1 and DOUBT in done.stderr, done.stderr
    assert not list(tmp_path.iterdir())


def test_python_gives_the_status_and_states_it_nowhere_as_a_fact(cluster, tmp_path):
    said = Analyst(cluster, tmp_path).python(f"""
        def raised(call):
            try:
                call()
            except (cofit.ScanNotComplete, cofit.StudyNotComplete) as error:
                return str(error)

        early, tall = consortium.scan("{cluster.early}"), consortium.scan("{cluster.tall}")
        study = consortium.study("paper")
        statuses = [early.status(), tall.status(), *study.status().values()]
        print(json.dumps({{
            "unconfirmed": [status.unconfirmed for status in statuses],
            "rows": len(early.to_pandas()),
            "errors": [raised(tall.to_pandas), raised(tall.loci), raised(study.loci)],
        }}))
    """)
    assert said["unconfirmed"] == [False, True, True, True] and said["rows"] == 100
    assert all("(unconfirmed)" in error for error in said["errors"]), said["errors"]


def test_the_page_and_a_waiting_study_follow_the_sites_away_and_back(tmp_path):
    with stalled_study(tmp_path) as cluster, Browser(tmp_path) as page:
        page.driver.get(login_link(cluster, cluster.tall))
        page.wait_for("#phenotype", "height")
        words = [COFIT, "study", "wait", "paper", "--profile", cluster.profile]
        with (said := tmp_path / "said").open("w") as stderr:
            waiting = subprocess.Popen(words, stderr=stderr)
        for name in AWAY:
            cluster.kill(name)

        until(lambda: DOUBT in said.read_text(), "the notice of `study wait`")
        page.wait_for("#notices", DOUBT)
        assert page.text("#state").endswith(", unconfirmed")
        assert page.text("#scans").count("unconfirmed") == 2

        for name in *AWAY, "site03-worker-1":
            cluster.start(name)
        assert waiting.wait(HANG_TIMEOUT_S) == 0, said.read_text()
        until(lambda: page.text("#state") == "complete", "the page to show the end")
        assert DOUBT not in page.text("#notices")
        done, status = study_status(cluster)
        assert done.returncode == 0 and "unconfirmed" not in status
