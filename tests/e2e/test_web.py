"""The web page, in a real browser, and what it refuses."""

import gzip
import io
import json
import math
import os
import select
import signal
import socket
import ssl
import subprocess
import time
import tomllib
from contextlib import ExitStack
from urllib.parse import urlsplit

import pandas as pd
import pytest

from .browser import Browser, fetch, login_link, sign_in
from .cluster import NO_ADMISSION, Cluster, cofit, paused, synth, until

VARIANTS = 30_000
HOSTILE = "<img src=x onerror=alert(1)>"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("web")
    synth(folder / "data", sites=3, people=4000, variants=VARIANTS)
    with Cluster(folder / "data", folder / "state", NO_ADMISSION) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def finished(cluster):
    scan_id = cluster.submit("--pheno", "height", "--covar", "age,sex,PC1-PC4")
    cluster.wait(scan_id)
    return scan_id


@pytest.fixture(scope="module")
def rows(cluster, finished):
    return pd.read_csv(cluster.results(finished), sep="\t").sort_values("LOG10P", ascending=False)


@pytest.fixture(scope="module")
def browser(tmp_path_factory):
    with Browser(tmp_path_factory.mktemp("downloads")) as browser:
        yield browser


def visit(browser, url):
    browser.driver.get("about:blank")
    browser.complaints()
    browser.driver.get(url)


@pytest.fixture
def page(browser, cluster, finished):
    visit(browser, login_link(cluster, finished))
    browser.wait_for_plot()
    yield browser
    assert browser.complaints() == []


def test_the_overview(page, rows):
    assert page.text("#phenotype") == "height" and page.text("#state") == "complete"
    assert f"{VARIANTS:,}" in page.text("#figures")
    assert page.text("#site-note") == "3 of 3 ready"
    page.wait_for("#loci tr:nth-child(2)", rows.ID.iloc[0])
    assert "ticket" not in page.driver.current_url


def test_a_case_control_scan_shows_both_counts(browser, cluster):
    scan_id = cluster.submit("--pheno", "disease")
    cluster.wait(scan_id)
    status = cluster.scan_status(scan_id)
    visit(browser, login_link(cluster, scan_id))
    for name in ("cases", "controls", "estimates", "withheld"):
        browser.wait_for("#figures", f"{status[name]:,}")


def test_the_highest_dot_is_the_strongest_variant_and_the_wheel_zooms_in_on_it(page, rows):
    top = rows.iloc[0]
    x, y = until(page.significant_pixels, "the dots")[0]
    page.point_at(x, y).perform()
    page.wait_for("#tip", top.ID)
    page.point_at(x, y).click().perform()
    cells = page.wait_for("#chosen tr:nth-child(2)", top.ID).split("\t")
    assert float(cells[4].replace("−", "-")) == pytest.approx(top.BETA, rel=5e-3)

    page.scroll_at(x, y, -1500)
    place = page.wait_for("#place", f"{top.CHROM}:").partition(":")[2]
    first, last = map(int, place.replace(",", "").split("–"))
    assert first < top.POS < last < first + 50_000_000
    page.find("#zoom-all").click()
    assert page.text("#place") == ""


def test_search(page, rows):
    null = rows[rows.STATUS == "OK"].iloc[-1]
    page.search(null.ID)
    page.wait_for("#chosen", f"{null.CHROM}:{null.POS:,}")
    page.search(rows[rows.STATUS == "WITHHELD"].ID.iloc[0])
    page.wait_for("#chosen", "WITHHELD")
    page.search("chr2:20,000,000-30000000")
    page.wait_for("#place", "2:20,000,000–30,000,000")
    page.search("rs0")
    page.wait_for("#miss", "No such variant")
    page.search(null.ID)
    page.wait_for("#chosen", null.ID)
    page.search(f"{null.CHROM}:{null.POS + 1}")
    page.wait_for("#miss", "no variant there")
    assert page.text("#chosen") == ""


def test_a_reload_returns_to_the_last_search(page, rows):
    page.driver.get(f"{page.driver.current_url}&at={rows.ID.iloc[0]}")
    page.wait_for("#chosen", f"{rows.POS.iloc[0]:,}")
    page.search(rows.ID.iloc[-1])
    page.wait_for("#chosen", rows.ID.iloc[-1])
    page.driver.refresh()
    assert rows.ID.iloc[-1] in page.wait_for("#chosen", "Position")


def test_a_region_in_megabases_is_told_how_to_write_it(page):
    page.search("6:25Mb-35Mb")
    assert "without a unit" in until(lambda: page.text("#miss"), "an answer")


def test_unnamed_scans_of_one_trait_can_be_told_apart(page, cluster):
    entries = set()
    for options in ([], ["--firth", "all"], ["--coding", "recessive"]):
        cluster.wait(scan := cluster.submit("--pheno", "disease", "--chr", "2", *options))
        entry = page.wait_for(f"#scans a[href$='{scan}']:has(.complete)", scan)
        entries.add(entry.replace(scan, ""))
    assert len(entries) == 3


def test_an_unknown_id_opens_no_other_scan(page, finished):
    page.driver.execute_script("location.hash = arguments[0]", f"scan={finished[:-1]}")
    page.wait_for("#unknown", finished[:-1])
    assert page.text("#scan") == page.text("#leads") == ""
    page.find(f"#scans a[href$='{finished}']").click()
    page.wait_for_plot()
    assert page.text("#unknown") == ""


def test_page_and_report_state_the_name_stratum_and_region(browser, cluster, rows):
    options = ("--name", HOSTILE, "--stratum", "sex=1", "--region", "2:20000000-60000000")
    scan_id = cluster.submit("--pheno", "height", *options)
    cluster.wait(scan_id)
    asked = pd.read_csv(cluster.results(scan_id), sep="\t").POS
    scope = f"only {len(asked):,} of {VARIANTS:,} variants: 2:{asked.min():,}–{asked.max():,}."
    visit(browser, login_link(cluster, scan_id))
    browser.wait_for("#notices", scope)
    assert browser.text("#name") == HOSTILE and "stratum sex=1" in browser.text("#model")
    browser.search(rows.ID[0])
    browser.wait_for("#chosen", "Not part of this scan")
    browser.find("#downloads :last-child").click()
    report = browser.downloads / f"{scan_id}-report.html"
    until(lambda: report.exists() and "</html>" in report.read_text(), report.name)
    for words in (scope, "stratum sex=1", "&lt;img src=x"):
        assert words in report.read_text()


def test_a_cancelled_scan_downloads_as_partial(browser, cluster):
    with paused(cluster.node(name="site02-worker-1")["pid"]):
        scan_id = cluster.submit("--pheno", "disease", "--full-newton")
        cluster.hold_midway(scan_id, "site02-worker-1")
        cluster.run("scan", "cancel", scan_id)
    visit(browser, login_link(cluster, scan_id))
    browser.wait_for("#legend", "Not run")
    browser.wait_for_plot()
    browser.find("#downloads :first-child").click()
    until((browser.downloads / f"{scan_id}-partial-results.tsv.gz").exists, "the download")
    listed = pd.read_csv(cluster.data / "variants.tsv", sep="\t").ID
    exported = pd.read_csv(cluster.results(scan_id), sep="\t").ID
    browser.search(listed[~listed.isin(exported)].iloc[0])
    browser.wait_for("#chosen", "Not run; cofit scan resume")


def test_downloads_are_the_commands_own_files(page, cluster, finished):
    results, report = (
        page.downloads / f"{finished}-{n}" for n in ("results.tsv.gz", "report.html")
    )
    for button, file in [(":first-child", results), (":last-child", report)]:
        page.find(f"#downloads {button}").click()
        until(file.exists, file.name)
    assert gzip.decompress(results.read_bytes()) == cluster.results(finished).read_bytes()
    cluster.run("verify", results)
    assert "<svg" in report.read_text()


def test_names_are_never_markup_and_nothing_loads_from_elsewhere(page, cluster):
    scan_id = cluster.submit("--pheno", HOSTILE)
    page.wait_for("#scans", HOSTILE)
    page.driver.execute_script("location.hash = arguments[0]", f"scan={scan_id}")
    assert page.wait_for("#notices", HOSTILE) and page.text("#phenotype") == HOSTILE
    assert page.complaints() == []
    page.driver.execute_script("new Image().src = 'http://127.0.0.1:1/x.png'")
    assert "Content Security Policy" in until(page.complaints, "the policy to object")[0]
    page.driver.get("about:blank")
    page.complaints()


def test_a_scan_is_followed_through_a_stalled_site_and_a_restart(browser, cluster, rows):
    gateway = cluster.node(role="gateway", site="site02")["pid"]
    os.kill(gateway, signal.SIGSTOP)
    try:
        scan_id = cluster.submit("--pheno", "disease")
        cluster.hold_midway(scan_id, "site02-gateway")
        visit(browser, login_link(cluster, scan_id))
        browser.wait_for("#figures", "site02, unreachable")
        browser.wait_for("#legend", "Not in yet")
        so_far = pd.read_csv(io.BytesIO(download(*sign_in(cluster), scan_id)), sep="\t")
        pending = rows.ID[~rows.ID.isin(so_far.ID)].sort_index().iloc[-1]
        browser.search(pending)
        browser.wait_for("#chosen", "PENDING")
        assert browser.text("#site-note") == "2 of 3 ready"
        assert cluster.scan_status(scan_id)["seconds_left"] is None
    finally:
        os.kill(gateway, signal.SIGCONT)
    until(lambda: browser.text("#state") == "complete" and not browser.text("#legend"), "all rows")
    until(lambda: "PENDING" not in browser.text("#chosen"), "the selected row")
    assert pending in browser.text("#chosen")
    address, secret = sign_in(cluster)
    assert download(address, secret, scan_id) == cluster.results(scan_id).read_bytes()

    cluster.kill("coordinator-1")
    browser.wait_for("#outage", "does not answer")
    browser.search("1")
    browser.wait_for("#miss", "Cannot search: the coordinator does not answer")
    browser.find("#downloads :first-child").send_keys("\n")
    browser.wait_for("#miss", "Cannot download: the coordinator does not answer")
    cluster.start("coordinator-1")
    until(lambda: not browser.text("#outage"), "the page to come back")
    until(lambda: not browser.text("#miss"), "the message to go")
    assert browser.text("#phenotype") == "disease"


def test_a_poll_gets_only_what_has_changed(cluster, finished):
    address, token = sign_in(cluster)

    def poll(version):
        return json.loads(
            fetch(f"{address}/api/consortium?scans={version}&scan={finished}", token)[1]
        )

    first = poll(0)
    assert finished in dict(first["scans"]["items"]) and first["shown"]["id"] == finished
    cluster.wait(new := cluster.submit("--pheno", "height", "--covar", "PC5"))
    changed = dict(poll(first["scans"]["version"])["scans"]["items"])
    assert changed[new]["state"] == "complete" and finished not in changed


def test_a_running_scan_tells_its_time_left(cluster):
    def with_time_left():
        status = cluster.scan_status(scan_id)
        assert status["state"] != "complete"
        return status["seconds_left"] and status

    with paused(cluster.node(name="site02-worker-1")["pid"]):
        scan_id = cluster.submit("--pheno", "disease", "--full-newton")
        cluster.hold_midway(scan_id, "site02-worker-1")
        # A throughput is reported with the first rows that come a second or more after the start.
        time.sleep(1)
        cluster.hold_midway(scan_id, "site02-worker-1")
        status = until(with_time_left, "a time left")
        left = (VARIANTS - status["published"]) / status["variants_per_second"]
        assert status["seconds_left"] == math.ceil(left)
        cluster.run("scan", "cancel", scan_id)
    assert cluster.scan_status(scan_id)["seconds_left"] is None


def download(address, secret, scan_id):
    ticket = fetch(f"{address}/api/ticket", secret, "POST")[1].decode()
    url = f"{address}/download/{scan_id}/results.tsv.gz?ticket={ticket}"
    status, body = fetch(url)
    assert (status, fetch(url)[0]) == (200, 401)
    return gzip.decompress(body)


def test_a_scan_that_never_ran_has_no_download(cluster):
    scan = cluster.submit("--pheno", "misspelt")
    assert cluster.outcome(scan)["state"] == "failed"
    address, secret = sign_in(cluster)
    for file in ("results.tsv.gz", "report.html"):
        ticket = fetch(f"{address}/api/ticket", secret, "POST")[1].decode()
        assert fetch(f"{address}/download/{scan}/{file}?ticket={ticket}")[0] == 404


def test_refused_rows_show_until_the_scan_is_resumed(browser, cluster):
    gateway = cluster.node(role="gateway", site="site02")["pid"]
    os.kill(gateway, signal.SIGSTOP)
    try:
        scan_id = cluster.submit("--pheno", "height", "--site-timeout", "2s")
        assert cluster.wait(scan_id, check=False).returncode != 0
        visit(browser, login_link(cluster, scan_id))
        browser.wait_for("#legend", "Refused")
        address, secret = sign_in(cluster)
        assert download(address, secret, scan_id) == cluster.results(scan_id).read_bytes()
    finally:
        os.kill(gateway, signal.SIGCONT)
    browser.wait_for("#site-note", "3 of 3")
    cluster.run("scan", "resume", scan_id)
    cluster.wait(scan_id)
    until(lambda: not browser.text("#legend"), "the rows")
    assert download(address, secret, scan_id) == cluster.results(scan_id).read_bytes()


def test_a_used_link_lets_no_other_browser_in(browser, cluster, finished):
    link = login_link(cluster, finished)
    visit(browser, link)
    browser.wait_for("#phenotype", "height")
    browser.find("#sign-out").click()
    browser.wait_for("#denied", "cofit web")
    visit(browser, link)
    browser.wait_for("#denied", "cofit web")
    assert browser.find("#scans").get_attribute("textContent") == ""


def test_nothing_is_served_without_a_session_token(cluster, finished):
    address, secret = sign_in(cluster)
    altered = secret[:-1] + ("0" if secret[-1] != "0" else "1")
    unused_ticket = login_link(cluster).partition("=")[2]
    scan = f"api/scans/{finished}"
    download(address, secret, finished)
    for path, method in [
        ("api/consortium", "GET"),
        ("api/ticket", "POST"),
        ("api/traits", "GET"),
        ("api/search?query=1", "GET"),
        (scan, "GET"),
        (f"{scan}/points?from=0&to=1e9&columns=9", "GET"),
        (f"{scan}/variant?number=1", "GET"),
        (f"{scan}/search?query=1", "GET"),
    ]:
        assert fetch(f"{address}/{path}", secret, method)[0] == 200
        for wrong in (None, altered, unused_ticket):
            assert fetch(f"{address}/{path}", wrong, method)[0] == 401
    assert fetch(f"{address}/api/genes?chromosome=1&first=1&last=9")[0] == 401
    assert fetch(f"{address}/download/{finished}/results.tsv.gz")[0] == 401
    assert fetch(f"{address}/api/pass", secret, "POST")[0] == 401, "a pass renews itself"
    assert fetch(f"{address}/{scan}/variant?number={VARIANTS}", secret)[0] == 404


@pytest.fixture
def small(tmp_path):
    synth(tmp_path / "data", sites=3, people=300, variants=20)
    with Cluster(tmp_path / "data", tmp_path / "state", NO_ADMISSION) as cluster:
        yield cluster


def test_a_revoked_key_loses_its_session_token(small):
    address, secret = sign_in(small)
    small.down()
    charter, new_key = small.state / "charter.toml", small.state / "new.key"
    old_key = small.state / "keys/analyst.key"
    cofit("key", "new", new_key)
    old, new = (cofit("key", "show", key).stdout.strip() for key in (old_key, new_key))
    cofit("charter", "add", charter, "--analyst", f"other,{new}")
    cofit("charter", "revoke", charter, old)
    new_key.replace(old_key)
    small.up()
    assert fetch(f"{address}/api/consortium", secret)[0] == 401
    assert fetch(f"{address}/api/consortium", sign_in(small)[1])[0] == 200


def test_tls_and_a_port_that_is_taken(small, tmp_path):
    config = small.state / "config/coordinator-1.toml"
    settings = config.read_text()
    host, port = tomllib.loads(settings)["web"].split(":")
    small.kill("coordinator-1")
    config.write_text(settings.replace(f"{host}:{port}", f"0.0.0.0:{port}"))
    assert "unencrypted" in cofit("coordinator", "--config", config, check=False).stderr

    chain, key = tmp_path / "web.pem", tmp_path / "web.key"
    make = (
        f"openssl req -x509 -newkey ed25519 -nodes -subj /CN=web -addext subjectAltName=IP:{host}"
    )
    subprocess.run([*make.split(), "-out", chain, "-keyout", key], check=True, capture_output=True)
    config.write_text(f'{settings}web_certificate = "{chain}"\nweb_key = "{key}"\n')
    with socket.create_server((host, int(port))):
        small.start("coordinator-1")
        small.run("scan", "list")
        assert "no coordinator serves" in small.run("web", check=False).stderr
    until(lambda: small.run("web", check=False).returncode == 0, "the page")
    context = ssl.create_default_context(cafile=chain)
    address, secret = sign_in(small, context)
    assert address.startswith("https://")
    assert fetch(f"{address}/api/consortium", secret, context=context)[0] == 200


def test_idle_sockets_do_not_block_the_page(cluster, finished):
    url = urlsplit(login_link(cluster, finished))
    with ExitStack() as sockets:
        idle = [
            sockets.enter_context(socket.create_connection((url.hostname, url.port)))
            for _ in range(300)
        ]
        client = sockets.enter_context(socket.create_connection((url.hostname, url.port)))
        client.sendall(f"GET / HTTP/1.1\r\nHost: {url.netloc}\r\n\r\n".encode())
        assert client.recv(100).startswith(b"HTTP/1.1 200")
        # The page answered while the newest idle socket was still open, not after it timed out.
        assert not select.select(idle[-1:], [], [], 0)[0]


def test_a_held_scan_shows_its_reason_and_then_its_approval(browser, tmp_path):
    synth(tmp_path / "data", sites=3, people=900, variants=10)
    with Cluster(tmp_path / "data", tmp_path / "state") as cluster:
        # A dry run's verdict is final, so it does not count as held.
        dry_run = ("--pheno", "disease", "--keep-if", "age<0", "--dry-run")
        assert "held" in cluster.run("scan", "submit", *dry_run, check=False).stderr
        scan_id = cluster.submit("--pheno", "height", "--keep-if", "age<0")
        visit(browser, login_link(cluster, scan_id))
        browser.wait_for("#notices", "held by the size check")
        browser.wait_for("#queue", "1 held")
        assert browser.text("#state") == "held"
        cluster.approve(scan_id, "minute 12")
        browser.wait_for("#notices", "Approved by approver: minute 12")
        browser.driver.get("about:blank")
