"""`cofit study report` has what the single commands give, and a deposit that the GWAS Catalog accepts."""

import json
import subprocess
from html.parser import HTMLParser

import numpy as np
import pandas as pd
import pytest
from scipy import stats

from .browser import Browser, login_link
from .cluster import NO_ADMISSION, Cluster, Failed, synth, until
from .consumers import programs
from .test_exports import python
from .test_fine_mapping import draw
from .test_python import Analyst

PLAN = """name,pheno,case-freq,coding,no-variants
y,y,,,
ill,ill,yes,,
dominant,y,,dominant,
ages,ill,,,yes
"""
SCANS = ["y", "ill", "dominant"]
GENE = "=HYPERLINK(<b>x</b>)"


def read(path):
    return pd.read_csv(path, sep="\t", dtype=str)


def submit(cluster, folder, name, plan, *options):
    (folder / "plan.csv").write_text(plan)
    done = cluster.run("study", "submit", folder / "plan.csv", "--name", name, "--json", *options)
    return json.loads(done.stdout)["scans"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("study-report")
    study = draw(folder)
    with Cluster(study.write(), folder / "state") as cluster:
        cluster.study, cluster.out, cluster.genes = study, folder / "paper", folder / "genes.gtf"
        lines = [f'{it}\tx\tgene\t1000000\t1001000\t.\t+\t.\tgene_name "{GENE}";\n' for it in "123"]
        cluster.genes.write_text("".join(lines))
        cluster.ids = submit(cluster, folder, "paper", PLAN, "--covar", "age")
        cluster.options = ["--stepwise", "--coloc", "--genes", cluster.genes]
        cluster.run("study", "report", "paper", "--out", cluster.out, *cluster.options)
        yield cluster


def of_scan(table, name):
    return table[table.NAME == name].drop(columns="NAME").reset_index(drop=True)


def test_the_table_of_traits_agrees_with_the_people_and_the_rows(cluster):
    traits, people = read(cluster.out / "traits.tsv").set_index("NAME"), cluster.study.table
    assert dict(traits.SCAN) == cluster.ids and set(traits.N) == {str(len(people))}
    assert int(traits.N_CASES["ill"]) == people.ill.sum() and pd.isna(traits.N_CASES["y"])
    for name in SCANS:
        rows = pd.read_csv(cluster.results(cluster.ids[name]), sep="\t").query("STATUS == 'OK'")
        inflation = np.median(stats.chi2.isf(rows.P, 1)) / stats.chi2.isf(0.5, 1)
        assert float(traits.LAMBDA[name]) == pytest.approx(inflation, abs=1e-4)
        assert int(traits.N_ESTIMATES[name]) == len(rows)
        assert int(traits.N_LOCI[name]) == rows.CHROM[rows.P <= 5e-8].nunique()
    assert "cannot follow a scan with --coding" in traits.NOTES["dominant"]


@pytest.mark.parametrize("file, options", [("loci", []), ("signals", ["--stepwise"])])
def test_loci_and_signals_are_those_of_each_scan(cluster, tmp_path, file, options):
    table, out = read(cluster.out / f"{file}.tsv"), tmp_path / "one.tsv"
    assert list(table.NAME.unique()) == SCANS[: 2 if options else 3]
    for name in table.NAME.unique():
        cluster.run(
            "scan", "loci", cluster.ids[name], "--out", out, "--genes", cluster.genes, *options
        )
        expected = read(out)
        assert [it for it in table if it in expected] == list(expected)
        pd.testing.assert_frame_equal(of_scan(table, name)[expected.columns], expected)
    assert set(table.GENE) == {"'" + GENE}


@pytest.mark.parametrize("region", ["2", "2,3", "1:1001000-1019000"])
def test_a_scan_of_some_variants_has_the_signals_of_its_own_search(cluster, tmp_path, region):
    name = f"part{len(region)}"
    ids = submit(cluster, tmp_path, name, "name,pheno\npart,y\n", "--covar=age", "--region", region)
    cluster.run("study", "report", name, "--out", tmp_path / "out", "--stepwise")
    cluster.run("scan", "loci", ids["part"], "--out", tmp_path / "one.tsv", "--stepwise")
    expected, found = read(tmp_path / "one.tsv"), read(tmp_path / "out/signals.tsv")
    assert expected.CREDIBLE_SET.notna().any()
    pd.testing.assert_frame_equal(of_scan(found, "part")[expected.columns], expected)


def test_more_scans_than_are_searched_together_keep_their_order_and_signals(cluster, tmp_path):
    names = [f"scan{number}" for number in range(20)]
    traits = dict(zip(names, ["y", "ill", "ill"] * 7))
    plan = "name,pheno\n" + "".join(f"{name},{trait}\n" for name, trait in traits.items())
    submit(cluster, tmp_path, "many", plan, "--covar=age")
    done = cluster.run("study", "report", "many", "--out", tmp_path / "out", "--stepwise")
    assert done.stderr.count("GWAS Catalog") == 1 and "for 20 of the scans" in done.stderr
    found, alone = read(tmp_path / "out/signals.tsv"), read(cluster.out / "signals.tsv")
    assert list(found.NAME.unique()) == names
    for name, trait in traits.items():
        columns = ["LOCUS", "SIGNAL", "ID", "BETA_COND", "CREDIBLE_SET", "PIP"]
        pd.testing.assert_frame_equal(of_scan(found, name)[columns], of_scan(alone, trait)[columns])


def test_a_threshold_that_chance_passes_gets_a_notice(cluster, tmp_path):
    loci = ["scan", "loci", cluster.ids["ill"], "--out", tmp_path / "x.tsv", "--stepwise"]
    assert "by chance" not in cluster.run(*loci, "--signal-p", "1e-4").stderr
    notices = cluster.run(*loci, "--signal-p", "0.9", "--max-signals", "1").stderr
    assert "--signal-p 0.9 is passed by chance" in notices


def test_the_web_page_has_the_scans_and_the_loci_of_the_report(cluster, tmp_path):
    loci = read(cluster.out / "loci.tsv")
    with Browser(tmp_path) as page:
        page.driver.get(login_link(cluster, "paper/ill"))
        page.wait_for("#model", "study paper")
        page.find("#model a").click()
        page.wait_for("#trait-title", "Study paper")
        page.wait_for("#study", f"Loci {len(loci)} with p")
        rows = [row.split() for row in page.text("#study table").splitlines()[1:]]
        assert sorted((row[0], row[2]) for row in rows) == sorted(zip(loci.ID, loci.NAME))
        links = page.driver.find_elements("css selector", "#trait-table td:first-child")
        assert {link.text for link in links} == set(cluster.ids)
        page.find("#search-all a").click()
        page.wait_for("#trait-title", "Traits")
        until(lambda: not page.text("#study"), "the study's loci to go")
        assert page.complaints() == []


def test_pairs_and_fits_are_those_of_their_commands(cluster, tmp_path):
    cluster.run("scan", "coloc", cluster.ids["y"], cluster.ids["ill"], "--out", tmp_path / "x.tsv")
    pairs = read(cluster.out / "coloc.tsv")
    assert set(pairs.NAME_1 + " " + pairs.NAME_2) == {"y ill"}
    pd.testing.assert_frame_equal(pairs.iloc[:, 2:], read(tmp_path / "x.tsv"))
    cluster.run("fit", "--scan", cluster.ids["ages"], "--out", tmp_path / "x.tsv")
    pd.testing.assert_frame_equal(
        read(cluster.out / "fits.tsv").iloc[:, 3:], read(tmp_path / "x.tsv")
    )


class Index(HTMLParser):
    def __init__(self, path):
        super().__init__()
        self.tags, self.links, self.texts = set(), [], []
        self.feed(path.read_text())

    def handle_starttag(self, tag, attributes):
        self.tags.add(tag)
        self.links += [value for name, value in attributes if name == "href"]

    def handle_data(self, text):
        self.texts.append(text)


def test_the_index_has_every_table_as_text_and_links_to_the_figures(cluster):
    index = Index(cluster.out / "index.html")
    assert {"Traits", "Loci", "Signals", "Signals that are probably shared", "Fits"} < {
        *index.texts
    }
    assert GENE in index.texts and "b" not in index.tags
    assert index.links == [f"figures/{name}.html" for name in SCANS]
    kinds = [".html", "-manhattan.png", "-manhattan.svg", "-qq.png", "-qq.svg"]
    figures = {file.name for file in (cluster.out / "figures").iterdir() if file.stat().st_size}
    assert figures == {name + kind for name in SCANS for kind in kinds}


def test_a_report_replaces_only_its_own_and_leaves_nothing_stale(cluster, tmp_path):
    (tmp_path / "loci.tsv").write_text("mine")
    with pytest.raises(Failed, match="no report of this study"):
        cluster.run("study", "report", "paper", "--out", tmp_path)
    assert (tmp_path / "loci.tsv").read_text() == "mine"
    with pytest.raises(Failed, match="pass --stepwise again"):
        cluster.run("study", "report", "paper", "--out", cluster.out)
    before, scans = (cluster.out / "signals.tsv").read_text(), cluster.run("scan", "list").stdout
    cluster.run("study", "report", "paper", "--out", cluster.out, *cluster.options)
    assert (cluster.out / "signals.tsv").read_text() == before
    assert len(cluster.run("scan", "list").stdout.splitlines()) == len(scans.splitlines())


def test_python_writes_it_with_another_threshold(cluster, tmp_path):
    found = Analyst(cluster, tmp_path).python("""
        tables = consortium.study("paper").report("strict", p=1e-20)
        print(json.dumps({name: str(path) for name, path in tables.items()}))
    """)
    assert set(found) == {"traits", "loci", "fits"}
    usual, strict = read(cluster.out / "loci.tsv"), read(tmp_path / found["loci"])
    assert 0 < len(strict) < len(usual) and list(strict.ID) == list(
        usual.ID[usual.P.astype(float) <= 1e-20]
    )


def test_a_scan_that_has_not_run_is_named_and_the_others_are_written(cluster, tmp_path):
    submit(cluster, tmp_path, "faulty", "name,pheno\ngood,y\nbad,nothing\n", "--covar", "age")
    done = cluster.run("study", "report", "faulty", "--out", tmp_path / "out", check=False)
    assert done.returncode and "not whole:\nbad is failed" in done.stderr
    assert list(read(tmp_path / "out/traits.tsv").STATE) == ["complete", "failed"]
    assert set(read(tmp_path / "out/loci.tsv").NAME) == {"good"}
    assert any(it.startswith("bad is failed") for it in Index(tmp_path / "out/index.html").texts)


def test_the_gwas_catalog_accepts_the_deposit(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1800, variants=150_000, format="bed")
    with Cluster(data, tmp_path / "state", rules=NO_ADMISSION) as cluster:
        plan = "name,pheno,stratum,info\nheight,height,,yes\nwomen,disease,sex=0,\n"
        submit(cluster, tmp_path, "paper", plan, "--covar", "age")
        report = ["study", "report", "paper", "--out", tmp_path / "paper"]
        assert "pass --assembly" in cluster.run(*report).stderr
        assert "GWAS Catalog" not in cluster.run(*report, "--assembly", "GRCh38").stderr
    deposit = tmp_path / "paper/catalog"
    ends = [".tsv.gz", ".tsv.gz.tbi", ".tsv.gz-meta.yaml"]
    assert {it.name for it in deposit.iterdir()} == {
        a + b for a in ("height", "women") for b in ends
    }
    script = """
import sys, yaml
from gwas_sumstats_tools.schema.metadata import SumStatsMetadata
print(SumStatsMetadata.parse_obj(yaml.safe_load(open(sys.argv[1]))).json())
"""
    for name, sex in ("height", None), ("women", "F"):
        command = [programs("catalog") / "gwas-ssf", "validate", deposit / f"{name}.tsv.gz"]
        done = subprocess.run(command, capture_output=True, text=True, cwd=tmp_path)
        assert done.returncode == 0, done.stdout + done.stderr
        metadata = json.loads(python("catalog", script, deposit / f"{name}.tsv.gz-meta.yaml"))
        assert (metadata["genome_assembly"], metadata["sex"]) == ("GRCh38", sex)
