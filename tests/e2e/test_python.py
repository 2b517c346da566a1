"""The Python package, its notebook and its Snakemake workflow, against a real cluster.

The package runs from its source, in an environment of its own, and is never imported here.
`operating/test_packages.py` checks the wheel.
"""

import json
import os
import shutil
import signal
import subprocess
import textwrap
from pathlib import Path

import pandas as pd
import pytest

from .cluster import COFIT, HANG_TIMEOUT_S, NO_ADMISSION, Cluster, synth, until
from .cohorts import read_phenotypes, write_phenotypes
from .consumers import programs
from .test_analysing import blocks

PYTHON = Path(__file__).parents[2] / "python"
PRELUDE = """import json, cofit
consortium = cofit.connect()
model = {"covar": ["age", "sex"], "no_site_intercepts": True}
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("python")
    data = synth(folder / "data", sites=5, people=6000, variants=1000)
    for index, site in enumerate(sorted((data / "sites").iterdir())):
        table = read_phenotypes(site)
        # One person lacks this covariate, so the sites hold a scan that would leave them out.
        table["lacked"] = table.PC1.mask((table.index == 0) & (index == 0))
        # Forty lack this one, which is enough for a study's approval to cover the hold.
        table["gappy"] = table.PC1.mask((table.index < 40) & (index == 1))
        table["height/age"], table["unused"] = table.height / table.age, 1
        # Only two sites have this trait, so the sites refuse its shared covariates.
        table["scarce"] = table.PC2 if index < 2 else None
        write_phenotypes(site, table)
    with Cluster(data, folder / "state") as cluster:
        yield cluster


class Analyst:
    """Runs the programs of an analyst's Python environment in one folder."""

    def __init__(self, cluster, folder):
        self.folder, self.bin = folder, programs("analyst")
        self.env = {
            **os.environ,
            "COFIT_BIN": str(COFIT.absolute()),
            "COFIT_PROFILE": str(cluster.profile),
            "HOME": str(folder),
            "PATH": f"{self.bin}:{os.environ['PATH']}",
            "PYTHONPATH": str(PYTHON / "src"),
        }

    def start(self, program, *words, stderr=subprocess.PIPE):
        outputs = {"stdout": subprocess.PIPE, "stderr": stderr, "text": True}
        return subprocess.Popen(
            [self.bin / program, *words], cwd=self.folder, env=self.env, **outputs
        )

    def run(self, program, *words):
        with self.start(program, *words) as process:
            try:
                stdout, stderr = process.communicate(timeout=HANG_TIMEOUT_S)
            finally:
                process.kill()
        assert process.returncode == 0, stdout + stderr
        return stdout

    def python(self, code):
        """Runs `code` after connecting, and returns the JSON that it prints."""
        return json.loads(self.run("python", "-c", PRELUDE + textwrap.dedent(code)))


@pytest.fixture
def analyst(cluster, tmp_path):
    return Analyst(cluster, tmp_path)


def scans(cluster):
    return json.loads(cluster.run("scan", "list", "--json").stdout)["scans"]


def test_the_tables_hold_what_the_command_line_exports(cluster, analyst):
    said = analyst.python("""
        scan = consortium.submit(
            "height", covar=["age", "PC1-PC9"], site_intercepts=True, region="1-11", request_key="a"
        )
        published = scan.wait().published
        scan.to_pandas().to_json("frame.json", orient="records", double_precision=15)
        print(json.dumps({
            "id": consortium.scan(scan.id[:8]).id,
            "rows": [published, scan.to_arrow().num_rows],
            "traits": [vars(trait) for trait in consortium.traits()],
        }))
    """)
    assert said["traits"] == json.loads(cluster.run("traits", "--json").stdout)["traits"]

    # A request key is accepted again only for the same model, so this checks every option.
    options = ["--covar", "age,PC1-PC9", "--site-intercepts", "--region", "1-11"]
    assert cluster.submit("--pheno", "height", *options, "--request-key", "a") == said["id"]

    expected = pd.read_csv(cluster.results(said["id"]), sep="\t")
    frame = pd.DataFrame(json.loads((analyst.folder / "frame.json").read_text()))
    assert said["rows"] == [len(expected)] * 2 and list(frame) == list(expected)
    assert (expected.STATUS == "OK").sum() > 100
    columns = ["POS", "ID", "ALT", "N", "BETA", "SE", "LOG10P", "STATUS"]
    pd.testing.assert_frame_equal(frame[columns], expected[columns], rtol=1e-12, atol=1e-14)


def test_failures_are_exceptions_with_the_programs_reason(cluster, analyst):
    said = analyst.python("""
        def raised(call):
            try:
                call()
            except cofit.CofitError as error:
                return f"{type(error).__name__}: {error}"

        consortium.submit("height", covar="PC1", site_intercepts=True, request_key="b").wait()
        held = consortium.submit("height", covar="lacked", site_intercepts=True)
        print(json.dumps({
            "id": held.id,
            "wait": raised(held.wait),
            "table": raised(held.to_pandas),
            "key": raised(lambda: consortium.submit("disease", request_key="b")),
            "profile": raised(lambda: cofit.connect("absent.toml")),
        }))
    """)
    reason = cluster.scan_status(said["id"])["reason"]
    assert said["wait"] == said["table"] == f"ScanNotComplete: scan {said['id']} is held: {reason}"
    assert "belongs to scan" in said["key"] and "absent.toml" in said["profile"]


def test_a_second_run_of_the_workflow_scans_nothing(cluster, analyst):
    def run_workflow():
        analyst.run("snakemake", "--snakefile", PYTHON / "examples/Snakefile", "--cores", "2")
        return {path.name: path.read_text() for path in analyst.folder.glob("results/pilot/*.tsv")}

    before = len(scans(cluster))
    hits = run_workflow()
    assert set(hits) == {"disease.hits.tsv", "height.hits.tsv"}
    assert len(hits["height.hits.tsv"].splitlines()) > 1 and len(scans(cluster)) == before + 2

    # Without its files Snakemake runs every rule again, so only the request keys prevent new scans.
    shutil.rmtree(analyst.folder / "results")
    shutil.rmtree(analyst.folder / ".snakemake")
    assert run_workflow() == hits and len(scans(cluster)) == before + 2


def test_the_workflow_scans_a_trait_with_a_slash_in_its_name(cluster, analyst):
    settings = ["--config", "traits=height/age", "covar=sex"]
    analyst.run(
        "snakemake", "--snakefile", PYTHON / "examples/Snakefile", "--cores", "1", *settings
    )
    assert "height/age" in [scan["phenotype"] for scan in scans(cluster)]


def test_each_scan_of_a_loop_gives_its_notice(analyst):
    shown = analyst.python("""
        import warnings
        shown = []
        warnings.showwarning = lambda message, *_: shown.append(str(message))
        for _ in range(2):
            consortium.submit("height", covar="age,unused", site_intercepts=True).wait(progress=False)
        print(json.dumps(shown))
    """)
    assert len([text for text in shown if "unused" in text]) == 2, shown


def test_the_workflow_rejects_a_study_that_was_read_as_a_number(analyst):
    words = ["--snakefile", PYTHON / "examples/Snakefile", "--cores", "1", "--config", "study=1.10"]
    with pytest.raises(AssertionError, match="start it with a letter"):
        analyst.run("snakemake", *words)


def test_the_manuals_example_prints_the_top_hits(analyst):
    (code,) = blocks("python.md", "python")
    assert "[5 rows x" in analyst.run("python", "-c", code)


def test_the_notebook_draws_a_manhattan_plot(analyst):
    notebook = json.loads((PYTHON / "examples/manhattan.ipynb").read_text())
    check = "assert sum(len(c.get_offsets()) for c in axes.collections) == len(estimates) > 500"
    notebook["cells"].append({**notebook["cells"][-1], "id": "check", "source": check})
    (analyst.folder / "manhattan.ipynb").write_text(json.dumps(notebook))
    analyst.run("jupyter-execute", f"--startup_timeout={HANG_TIMEOUT_S}", "manhattan.ipynb")
    assert (analyst.folder / "manhattan.png").read_bytes().startswith(b"\x89PNG")


def test_waiting_outlasts_a_killed_coordinator(cluster, analyst):
    worker = cluster.nodes(role="worker")[0]["name"]
    coordinator = cluster.node(role="coordinator")["name"]
    cluster.signal(worker, signal.SIGSTOP)
    code = "print(consortium.submit('height', covar='age', site_intercepts=True).wait().state)"
    bar = analyst.folder / "stderr"
    with bar.open("w") as log, analyst.start("python", "-c", PRELUDE + code, stderr=log) as process:
        try:
            until(lambda: b"0/1000" in bar.read_bytes(), "the progress bar")
            cluster.kill(coordinator)
            until(lambda: b"still trying" in bar.read_bytes(), "the bar to report the outage")
            cluster.start(coordinator)
            cluster.signal(worker, signal.SIGCONT)
            assert process.communicate(timeout=HANG_TIMEOUT_S)[0] == "complete\n"
        finally:
            process.kill()
    assert b"1000/1000" in bar.read_bytes()


def test_a_study_is_checked_approved_and_exported(cluster, tmp_path):
    (tmp_path / "sound.csv").write_text("name,pheno\nplain,height\n")
    (tmp_path / "plan.csv").write_text('name,pheno,covar\nplain,height,\nheld,height,"age,gappy"\n')
    script = f"""
        study = consortium.submit_study("plan.csv", name="py", **model, info=True)
        try:
            study.wait()
        except cofit.StudyNotComplete as error:
            held = [status.id for status in error.statuses.values()]
        verdicts = consortium.check_study("plan.csv", name="py", **model, info=True)
        assert [it.state for it in verdicts.values()] == ["complete", "held"], verdicts
        approver = cofit.connect({str(cluster.state / "approver.toml")!r})
        approver.study("py").scans()
        try:
            raise SystemExit(f"signed unread: {{approver.study('py').approve('unread')}}")
        except cofit.CofitError as error:
            assert "not been shown" in str(error)
        approver.study("py").status()
        assert approver.study("py").approve("minute 12") == held == [study.scans()["held"].id]
        assert "age,sex" in study.wait()["plain"].model
        assert sorted(study.export("out")) == ["held", "plain"]
        rows = study.scans()["plain"].to_pandas()
        found = consortium.lookup(rows.ID[:3], study="py")
        assert found[found.NAME == "plain"].BETA.equals(rows.BETA[:3]), found
        assert study.scans()["plain"].loci().LOG10P.max() == rows.LOG10P.max()
        sound = consortium.submit_study("sound.csv", name="sound", **model)
        sound.wait()
        signals = sound.loci(stepwise=True).query("NAME == 'plain'")
        best = signals.loc[signals.CHISQ.idxmax()]
        assert best.CREDIBLE_SET.split(",")[0] == best.ID == rows.ID[rows.CHISQ.idxmax()], signals
    """
    Analyst(cluster, tmp_path).run("python", "-c", PRELUDE + textwrap.dedent(script))
    assert "INFO" in pd.read_csv(tmp_path / "out" / "held.tsv", sep="\t")


def test_waiting_for_half_a_study_fails(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=100)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        # This is the key of the first of two rows.
        cluster.scan("--pheno=height", "--name=first", "--request-key=study:half/ab/1/2")
        said = Analyst(cluster, tmp_path).python("""
            try:
                print(json.dumps(list(consortium.study("half").wait())))
            except cofit.CofitError as error:
                print(json.dumps(str(error)))
        """)
    assert "only 1 of the 2 scans" in said


def test_a_studys_loci_come_from_the_scans_that_it_exports(cluster, tmp_path):
    rows = {"mixed": "scarce,scarce\nwhole,height\n", "none": "scarce,scarce\n"}
    for name, text in rows.items():
        (tmp_path / f"{name}.csv").write_text(f"name,pheno\n{text}")
    script = """
        import os, unittest
        check = unittest.TestCase()
        studies = {}
        for name in "mixed", "none":
            studies[name] = consortium.submit_study(f"{name}.csv", name=name, **model)
            check.assertRaisesRegex(cofit.StudyNotComplete, "scarce is refused", studies[name].wait)
        with check.assertWarnsRegex(cofit.CofitWarning, "scarce: it is refused"):
            loci = studies["mixed"].loci()
        check.assertRaisesRegex(cofit.CofitError, "scarce", studies["mixed"].export, "out")
        exported = {name.split(".")[0] for name in os.listdir("out")}
        assert set(loci.NAME) == exported == {"whole"}, (loci, exported)
        assert loci.drop(columns="NAME").equals(studies["mixed"].scans()["whole"].loci())
        check.assertRaisesRegex(cofit.StudyNotComplete, "scarce is refused", studies["none"].loci)
    """
    Analyst(cluster, tmp_path).run("python", "-c", PRELUDE + textwrap.dedent(script))


def test_a_dry_run_gives_its_notices_and_is_no_complete_study(analyst, tmp_path):
    (tmp_path / "names.txt").write_text("syn1\nmistyped\n")
    (tmp_path / "sound.csv").write_text("name,pheno\none,height\n")
    (tmp_path / "failing.csv").write_text("name,pheno\none,height\ntwo,absent\n")
    script = """
        import unittest
        check = unittest.TestCase()
        with check.assertWarnsRegex(cofit.CofitWarning, "mistyped"):
            consortium.check_study("failing.csv", name="failing", extract="names.txt")
        consortium.check_study("sound.csv", name="tried", **model)
        check.assertRaisesRegex(cofit.StudyNotComplete, "dry run", consortium.study("tried").wait)
        check.assertRaisesRegex(ValueError, "is empty", consortium.submit, "height", extract=[])
        check.assertRaisesRegex(ValueError, "is empty", consortium.submit, "height", region=[])
    """
    analyst.run("python", "-c", PRELUDE + textwrap.dedent(script))


def test_a_scan_without_loci_leaves_a_studys_numbers_as_numbers(analyst, tmp_path):
    (tmp_path / "names.txt").write_text("syn1\n")
    (tmp_path / "plan.csv").write_text("name,pheno,extract\nall,height,\nnone,height,names.txt\n")
    found = analyst.python("""
        study = consortium.submit_study("plan.csv", name="sparse", **model)
        study.wait()
        loci = study.loci()
        print(json.dumps([sorted(set(loci.NAME)), str(loci.LOG10P.dtype)]))
    """)
    assert found == [["all"], "float64"]
