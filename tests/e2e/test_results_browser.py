"""The table of traits, searches across scans, genes, and the indexes that they come from."""

import json
import struct
from urllib.parse import urlencode

import numpy as np
import pandas as pd
import pytest
from scipy.stats import chi2

from .browser import Browser, fetch, login_link, sign_in
from .cluster import NO_ADMISSION, Cluster, synth, until

VARIANTS = 6000
HOSTILE = "<img src=x onerror=alert(1)>&scan=1"
SCANS = {
    "tall": ("--pheno", "height", "--covar", "age,sex,PC1-PC4"),
    HOSTILE: ("--pheno", "disease"),
    "one arm": ("--pheno", "height", "--region", "2:20000000-60000000"),
}


@pytest.fixture(scope="module")
def genes(tmp_path_factory):
    """Two overlapping transcripts of one gene around each variant, and one hostile name."""
    data = synth(
        tmp_path_factory.mktemp("browser") / "data", sites=3, people=4000, variants=VARIANTS
    )
    listed = pd.read_csv(data / "variants.tsv", sep="\t")
    genes = pd.DataFrame(
        {
            "chromosome": listed.iloc[:, 0],
            "start": (listed.POS - 30_000).clip(1),
            "end": listed.POS + 20_000,
            "name": "GENE" + listed.index.astype(str),
        }
    )
    genes.loc[7, "name"] = "<b>bold</b>&scan=1"
    with (data / "genes.gtf").open("w") as file:
        for chromosome, start, end, name in genes.itertuples(index=False):
            for span in (f"{start}\t{end - 10}", f"{start + 10}\t{end}"):
                print(
                    f'chr{chromosome}\tx\ttranscript\t{span}\t.\t+\t.\tgene_name "{name}";',
                    file=file,
                )
    return data, genes


@pytest.fixture(scope="module")
def cluster(genes):
    with Cluster(genes[0], genes[0].with_name("state"), NO_ADMISSION) as cluster:
        cluster.ids = {
            name: cluster.submit("--name", name, *model) for name, model in SCANS.items()
        }
        cluster.wait(cluster.submit("--pheno", "height", "--name", "rehearsal", "--dry-run"))
        for scan in cluster.ids.values():
            cluster.wait(scan)
        yield cluster


@pytest.fixture(scope="module")
def rows(cluster):
    return {
        name: pd.read_csv(cluster.results(scan), sep="\t") for name, scan in cluster.ids.items()
    }


@pytest.fixture(scope="module")
def browser(tmp_path_factory):
    with Browser(tmp_path_factory.mktemp("downloads")) as browser:
        yield browser


@pytest.fixture
def page(browser, cluster):
    browser.driver.get("about:blank")
    browser.driver.get(login_link(cluster) + "&traits")
    until(lambda: browser.text("#trait-note") == "3 of 3 scans with results", "the indexes")
    yield browser
    assert browser.complaints() == []


def strongest(rows):
    return rows.loc[rows.LOG10P.idxmax()]


def cells(page, selector):
    """The table's rows, by the text of their first cell."""
    script = "return [...document.querySelectorAll(arguments[0])]"
    script += ".map((row) => [...row.cells].map((cell) => cell.textContent))"
    header, *body = page.driver.execute_script(script, f"{selector} tr")
    return {row[0]: dict(zip((h.rstrip(" ↑↓") for h in header), row, strict=True)) for row in body}


def search_all(page, query):
    page.find("#query-all").clear()
    page.find("#query-all").send_keys(query + "\n")


def test_the_table_of_traits_has_each_scans_top_hit_and_can_be_filtered_and_sorted(page, rows):
    shown = cells(page, "#trait-table")
    assert list(shown) == sorted(rows, key=lambda name: -rows[name].LOG10P.max())
    for name, results in rows.items():
        assert shown[name]["Top variant"] == strongest(results).ID
        assert shown[name]["Variants"] == f"{len(results):,}"
        inflation = np.median(chi2.isf(results.P.dropna(), 1)) / chi2.median(1)
        assert float(shown[name]["λ"]) == pytest.approx(inflation, abs=1e-3)
    assert f"GENE{rows['tall'].LOG10P.idxmax()}" in shown["tall"]["Nearest gene"].split(", ")
    assert "rehearsal" not in page.text("#scans")

    page.find("#filter").send_keys("HEIGHT")
    assert list(cells(page, "#trait-table")) == ["tall", "one arm"]
    page.find("#trait-table th button").click()
    assert list(cells(page, "#trait-table")) == ["one arm", "tall"]


def test_the_table_of_traits_fits_a_desktop(page, request):
    size = page.driver.get_window_size()
    request.addfinalizer(lambda: page.driver.set_window_size(**size))
    page.driver.set_window_size(1280, 800)
    script = (
        "const it = document.getElementById('trait-table'); return it.scrollWidth - it.clientWidth"
    )
    assert page.driver.execute_script(script) == 0


def test_one_variant_is_shown_in_every_scan_that_has_it(page, rows):
    variant = strongest(rows["one arm"])
    search_all(page, variant.ID)
    page.wait_for("#across-note", "published in 3 scans")
    for name, shown in cells(page, "#across-rows").items():
        (beta,) = rows[name].BETA[rows[name].ID == variant.ID]
        assert float(shown["Beta"].replace("−", "-")) == pytest.approx(beta, rel=5e-3)
    page.find("#across-rows a[title*='disease']").click()
    page.wait_for("#chosen", variant.ID)
    assert page.text("#name") == HOSTILE

    search_all(page, rows["tall"].ID[0])
    page.wait_for("#across-note", "published in 2 scans")
    search_all(page, HOSTILE)
    page.wait_for("#across-note", "No such variant or gene")
    assert page.text("#across-title") == HOSTILE


def test_a_gene_gives_each_scans_best_variant_and_opens_as_a_locus(page, rows, genes):
    gene = genes[1].iloc[rows["tall"].LOG10P.idxmax()]
    search_all(page, gene["name"].lower())
    page.wait_for("#across-note", "this gene")
    shown = cells(page, "#across-rows")
    for name in ("tall", HOSTILE):
        near = rows[name].POS.between(gene.start - 100_000, gene.end + 100_000)
        assert (
            shown[name]["Top variant"]
            == strongest(rows[name][near & (rows[name].CHROM == gene.chromosome)]).ID
        )

    page.find("#across-rows a").click()
    assert page.wait_for("#genes", gene["name"]).split().count(gene["name"]) == 1
    assert (
        page.text("#place") == f"{gene.chromosome}:{gene.start - 100_000:,}–{gene.end + 100_000:,}"
    )
    # The variant lies three fifths of the way along its gene's bar.
    page.wait_for_plot()
    bar, plot = page.find(f"#genes a[href$='{gene['name']}'] i").rect, page.find("#plot").rect
    x, _ = until(page.significant_pixels, "the dots")[0]
    assert plot["x"] + x == pytest.approx(bar["x"] + 0.6 * bar["width"], abs=4)

    name = genes[1].name[7]
    page.search(name)
    page.wait_for("#genes", name)
    page.find("#genes a[title^='<b>']").click()
    page.wait_for("#across-note", "this gene")
    assert page.text("#across-title") == name


def test_a_damaged_or_foreign_index_is_made_again_and_never_shown(cluster, rows):
    address, secret = sign_in(cluster)
    folder = cluster.state / "state/coordinator-1/web-index"
    tall, other = (folder / f"{cluster.ids[name]}.index" for name in ("tall", HOSTILE))
    fitted = rows["tall"].dropna(subset="LOG10P")
    last = fitted[fitted.CHROM == fitted.CHROM.iloc[-1]]

    def ask(path):
        status, body = fetch(f"{address}/api/scans/{cluster.ids['tall']}{path}", secret)
        return body if status == 200 else None

    def check_last_chromosome():
        def whole():
            results = json.loads(ask("") or "{}").get("results")
            return results and results["is_whole"] and results

        axis = until(whole, "the scan")["genome"][-1]
        view = urlencode({"from": axis["from"], "to": axis["to"], "columns": 2000})
        body = until(lambda: whole() and ask(f"/points?{view}"), "the points")
        numbers, _, heights = np.array(list(struct.iter_unpack("<IIf", body))).T
        assert len(numbers) > 0.9 * len(last)
        assert heights == pytest.approx(last.LOG10P[numbers.astype(int)].to_numpy(), rel=1e-6)

    until(lambda: tall.exists() and other.exists(), "the indexes")
    sound = tall.read_bytes()
    flipped = sound[:-4000] + bytes(byte ^ 1 for byte in sound[-4000:-32]) + sound[-32:]
    for damaged in (flipped, sound[: len(sound) // 2], other.read_bytes(), b""):
        cluster.kill("coordinator-1")
        tall.write_bytes(damaged)
        cluster.start("coordinator-1")
        until(lambda: cluster.run("web", check=False).returncode == 0, "the page")
        check_last_chromosome()
        until(lambda: tall.exists() and tall.read_bytes() == sound, "the index to be made again")
        check_last_chromosome()
