"""What a new user of the web page meets: searches, lists of like scans, notices and the plot."""

import numpy as np
import pytest
from known_issues.study import Study, snps, variant_id

from .browser import Browser, login_link
from .cluster import Cluster, until

VARIANTS = snps(30) + snps(30, first=36_000_000) + snps(5, "2", 240_000_000)
TWO_ALLELES = [VARIANTS[6], VARIANTS[6]._replace(alt="T")]
STRONG, WEAKER = VARIANTS[10], VARIANTS[40]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("page-details")
    far_apart = [snps(1, str(number), 240_000_000)[0] for number in range(3, 16)]
    study = Study(folder, [*VARIANTS, TWO_ALLELES[1], *far_apart], people=800)
    table, row = study.table, np.arange(4000)
    study.dosages[WEAKER] = study.dosages[STRONG].copy()
    study.dosages[WEAKER][row % 50 == 0] = 1
    table["y"] = (table.y + 0.3 * study.dosages[STRONG]).round(4)
    table["bmi"], table["gender"] = study.normal(), np.where(row % 2, "male", "female")
    table["years"] = np.where(row % 1000 == 0, 55.05, study.random.integers(40, 70, 4000))
    data = study.write()
    listed = (data / "variants.tsv").read_text().replace(variant_id(VARIANTS[2]), "rs111;rs222")
    for variant in TWO_ALLELES:
        listed = listed.replace(variant_id(variant), "rs7")
    (data / "variants.tsv").write_text(listed)
    with Cluster(data, folder / "state", register="age") as cluster:
        cluster.id = cluster.submit("--pheno", "y", "--covar", "age")
        cluster.wait(cluster.id)
        yield cluster


@pytest.fixture
def page(cluster, tmp_path):
    with Browser(tmp_path) as page:
        page.driver.get(login_link(cluster, cluster.id))
        page.wait_for_plot()
        yield page
        assert page.complaints() == []


def test_every_usual_name_finds_its_rows(page):
    page.search("rs7")
    assert "A/T" in page.wait_for("#chosen", "A/G")
    page.search("rs222")
    page.wait_for("#chosen", "rs111;rs222")
    page.search("-".join(map(str, VARIANTS[3])))
    page.wait_for("#chosen", variant_id(VARIANTS[3]))
    page.search("PCSK9")
    page.wait_for("#miss", "Genes cannot be searched")
    page.find("#query-all").send_keys("rs7\n")
    assert "A/T" in page.wait_for("#across-note", "A/G")


def test_no_label_covers_a_lead_and_plus_zooms_in_on_the_chosen_one(page):
    def columns():
        return {x for x, _ in page.significant_pixels()}

    found = sorted(columns())
    assert len(found) >= 8 and max(np.diff(found)) > 3
    page.point_at(*page.significant_pixels()[0]).click().perform()
    page.wait_for("#chosen", variant_id(STRONG))
    for _ in range(5):
        page.find("#zoom-in").click()
    first, last = map(int, page.wait_for("#place", "1:")[2:].replace(",", "").split("–"))
    assert first < STRONG.position < last < first + 1_000_000


def test_like_scans_can_be_told_apart_and_a_held_one_is_found(cluster, page):
    cluster.scan("--pheno", "y", "--covar", "age,bmi")
    for label in "male", "female":
        cluster.scan("--pheno", "y", "--stratum", f"gender={label}")
    cluster.scan("--pheno", "bmi", "--keep-if", "years<55.01")
    held = cluster.outcome(cluster.submit("--pheno", "bmi", "--keep-if", "years<55.1"))
    assert held["state"] == "held" and "earlier scan's filter" in held["reason"]
    page.wait_for("#scans", "with bmi")
    page.driver.set_window_size(1440, 300)
    page.find("#search-all a").click()
    for words, expected in ("y male", "gender=male"), ("held", "years<55.1"):
        page.find("#filter").clear()
        page.find("#filter").send_keys(words)
        assert len(page.wait_for("#trait-table", expected).strip().split("\n")) == 2
    link = page.find("#trait-table td a")
    page.driver.execute_script("scrollTo(0, 200); arguments[0].click()", link)
    until(lambda: page.text("#phenotype"), "the scan")
    assert page.driver.execute_script("return scrollY") == 0


def test_one_warning_of_several_sites_is_one_notice(tmp_path):
    study = Study(tmp_path, snps(30) + snps(30, "2"), sites=7, people=300)
    for variant in snps(30, "2"):
        study.dosages[variant][study.at("abc")] = np.nan
    with Cluster(study.write(), tmp_path / "state") as cluster, Browser(tmp_path) as page:
        cluster.wait(scan := cluster.submit("--pheno", "y"))
        notices = [it for it in cluster.scan_status(scan)["notices"] if it.startswith("site ")]
        page.driver.get(login_link(cluster, scan))
        shown = page.wait_for("#notices", "each of the sites a, b, c: ")
    assert len(notices) >= 3 and shown.count(notices[0].partition(": ")[2]) == 1


def test_a_region_beside_a_lead_leads_to_its_locus(page):
    page.search(f"1:{VARIANTS[20].position}-{VARIANTS[22].position}")
    page.wait_for("#signals", "--stepwise")
