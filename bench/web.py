"""Times the web page on a local cluster's complete scans, in Chromium, and watches the memory.

cofit synth --out data --sites 3 --people 400 --variants 9000000
cofit local up data --state state --policy none --rule min_carriers=0
(submit three scans, and wait for them)
.venv/bin/python bench/web.py state
"""

import json
import random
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

    def load(self, scan):
        def loaded():
            time.sleep(0.2)
            results = json.loads(self.get(f"api/scans/{scan}")[0])["results"]
            return results if results and results["inflation"] else None

        start, results = time.monotonic(), until(loaded, "the rows")
        self.say(f"loaded {results['loaded']} rows in {time.monotonic() - start:.1f} s")
        return results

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


def main(state):
    cluster = Cluster(state, state)
    scans = json.loads(cluster.run("scan", "list", "--json").stdout)["scans"]
    first, *others = [scan["id"] for scan in scans if scan["state"] == "complete"]
    page = Page(cluster)
    page.say("before any look")
    time_views(page, first, page.load(first)["genome"][-1]["to"])
    with tempfile.TemporaryDirectory() as folder, Browser(Path(folder)) as browser:
        browser.driver.get(login_link(cluster, first))
        browser.wait_for_plot()
        for x in (0.2, 0.5, 0.8):
            print(f"frames while zooming: {spread(browser.driver.execute_async_script(ZOOM, x))}")
        for other in others:
            page.load(other)
        with ThreadPoolExecutor() as pool:
            list(pool.map(page.download, [first] * 2, ["results.tsv.gz", "report.html"]))
    time.sleep(130)
    before = cpu_seconds(page.pid)
    time.sleep(5)
    page.say(f"with nobody looking: {(cpu_seconds(page.pid) - before) / 5:.2%} of a core")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
