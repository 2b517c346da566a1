"""Times the web page on a local cluster's complete scans, in Chromium, and watches the memory.

cofit synth --out data --sites 3 --people 400 --variants 9000000
cofit local up data --state state --policy none --rule min_carriers=0
(submit some scans, and wait for them)
.venv/bin/python bench/web.py state

It deletes the page's indexes and restarts the coordinator, to time both from cold.
"""

import json
import random
import shutil
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from e2e.browser import Browser, fetch, login_link, sign_in
from e2e.cluster import Cluster, until
from meter import cpu_seconds, status_bytes

ANALYSTS = 20

# One wheel event on every frame, all the way in and out again. Gives each frame's milliseconds.
ZOOM = """
const [x, done] = arguments, canvas = document.getElementById("plot"), frames = [];
const box = canvas.getBoundingClientRect();
let last = performance.now();
requestAnimationFrame(function step() {
  const now = performance.now();
  frames.push(now - last);
  last = now;
  if (frames.length > 160) return done(frames.slice(1));
  const place = { clientX: box.left + x * box.width, clientY: box.top + 100 };
  canvas.dispatchEvent(new WheelEvent("wheel", { ...place, deltaY: frames.length > 80 ? 40 : -40 }));
  requestAnimationFrame(step);
});
"""


def spread(milliseconds):
    ranked = sorted(milliseconds)
    median, high = statistics.median(ranked), ranked[int(0.95 * len(ranked))]
    return f"median {median:.1f} ms, 95% {high:.1f}, worst {ranked[-1]:.1f}"


class Page:
    def __init__(self, cluster):
        self.address, self.secret = sign_in(cluster)
        self.pid = cluster.node(role="coordinator")["pid"]

    def get(self, path):
        """The body, and the milliseconds that it took."""
        start = time.monotonic()
        status, body = fetch(f"{self.address}/{path}", self.secret)
        assert status == 200, body
        return body, 1000 * (time.monotonic() - start)

    def json(self, path):
        return json.loads(self.get(path)[0])

    def open(self, scan):
        """Makes a browser's requests up to its first plot. Returns the results and the milliseconds."""
        start = time.monotonic()
        self.get("api/consortium")
        results = until(lambda: self.json(f"api/scans/{scan}")["results"], "the rows")
        self.get(f"api/scans/{scan}/points?from=0&to={results['genome'][-1]['to']}&columns=510")
        return results, 1000 * (time.monotonic() - start)

    def download(self, scan, file):
        ticket = fetch(f"{self.address}/api/ticket", self.secret, "POST")[1].decode()
        body, took = self.get(f"download/{scan}/{file}?ticket={ticket}")
        self.say(f"{file}: {len(body) / 1e6:.1f} MB in {took / 1000:.1f} s")

    def say(self, what):
        now, peak = (status_bytes(self.pid, name) / 1e6 for name in ("VmRSS", "VmHWM"))
        print(f"{what}; coordinator {now:.0f} MB, peak {peak:.0f}", flush=True)


def time_views(page, scan, length):
    for share in (1, 0.3, 0.1, 0.03, 0.01, 1e-3, 1e-4):
        starts = [random.uniform(0, 1 - share) * length for _ in range(30)]
        views = [
            f"from={start:.0f}&to={start + share * length:.0f}&columns=510" for start in starts
        ]
        answers = [page.get(f"api/scans/{scan}/points?{view}") for view in views]
        points = max(len(body) for body, _ in answers) // 12
        print(f"view of {share:6} of the genome: {spread(t for _, t in answers)}; {points} points")
    misses = [page.get(f"api/scans/{scan}/search?query=rs{n}")[1] for n in range(5)]
    print(f"search through every ID: {spread(misses)}")


def time_searches(page, scan, variants):
    numbers = [random.randrange(variants) for _ in range(20)]
    answers = [page.get(f"api/scans/{scan}/variant?number={number}") for number in numbers]
    print(f"one dot's row: {spread(took for _, took in answers)}")
    rows = [json.loads(body) for body, _ in answers]
    for what, query in [
        ("a position", lambda row: f"{row['chromosome']}:{row['position']}"),
        ("an ID", lambda row: row["id"]),
        ("1 Mb", lambda row: f"{row['chromosome']}:{row['position']}-{row['position'] + 10**6}"),
    ]:
        times = [page.get(f"api/search?query={query(row)}")[1] for row in rows]
        print(f"{what} in all scans: {spread(times)}")
    print(f"the table of traits: {spread(page.get('api/traits')[1] for _ in range(20))}")


def restart(cluster, *deleted):
    coordinator = cluster.node(role="coordinator")
    cluster.kill(coordinator["name"])
    for name in deleted:
        shutil.rmtree(Path(coordinator["state_dir"], name), ignore_errors=True)
    cluster.start(coordinator["name"])
    until(lambda: cluster.run("scan", "list", check=False).returncode == 0, "the coordinator")
    return Page(cluster)


def main(state):
    cluster = Cluster(state, state)
    listed = json.loads(cluster.run("scan", "list", "--json").stdout)["scans"]
    scans = [scan["id"] for scan in listed if scan["state"] == "complete"]
    first = scans[0]

    page, start = restart(cluster, "web-index"), time.monotonic()

    def indexed():
        return {scan for scan, headline in page.json("api/traits")["items"] if headline}

    until(lambda: set(scans) <= indexed(), "the indexes", interval_s=0.2)
    page.say(f"indexed {len(scans)} scans in {time.monotonic() - start:.1f} s")

    page = restart(cluster)
    with ThreadPoolExecutor(ANALYSTS) as pool:
        opened = list(pool.map(page.open, (scans * ANALYSTS)[:ANALYSTS]))
    page.say(f"{ANALYSTS} analysts at once, after a restart: {spread(t for _, t in opened)}")

    with tempfile.TemporaryDirectory() as folder, Browser(Path(folder)) as browser:
        page, link = restart(cluster), login_link(cluster, first)
        start = time.monotonic()
        browser.driver.get(link)
        browser.wait_for_plot()
        page.say(f"Chromium drew a scan {time.monotonic() - start:.2f} s after its link was opened")
        page.say(
            f"the first dot's row: {page.get(f'api/scans/{first}/variant?number=0')[1]:.0f} ms"
        )
        genome = opened[0][0]["genome"]
        time_views(page, first, genome[-1]["to"])
        time_searches(page, first, genome[-1]["variants"]["end"])
        for x in (0.2, 0.5, 0.8):
            print(f"frames while zooming: {spread(browser.driver.execute_async_script(ZOOM, x))}")
        with ThreadPoolExecutor() as pool:
            list(pool.map(page.download, [first] * 2, ["results.tsv.gz", "report.html"]))
    time.sleep(130)
    before = cpu_seconds(page.pid)
    time.sleep(5)
    page.say(f"with nobody looking: {(cpu_seconds(page.pid) - before) / 5:.2%} of a core")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
