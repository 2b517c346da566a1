"""The web page in a real, headless Chromium."""

import json
import os
import shutil
import tempfile
import urllib.error
import urllib.request

from selenium import webdriver
from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.actions.wheel_input import ScrollOrigin

from .cluster import until

# The dots whose colour marks them as significant, as the pixels that the canvas really holds.
SIGNIFICANT_PIXELS = """
const canvas = document.getElementById("plot");
const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
const found = [];
const isAccent = (at) => data[at] === 0xd5 && data[at + 1] === 0x5e && data[at + 3] === 255;
for (let at = 0; at < data.length; at += 4) {
  if (isAccent(at) && isAccent(at + 4 * canvas.width) && isAccent(at - 4 * canvas.width))
    found.push([(at / 4) % canvas.width, Math.floor(at / 4 / canvas.width)]);
}
return found;
"""


def login_link(cluster, *scan_id):
    return json.loads(cluster.run("web", *scan_id, "--json").stdout)["url"]


def fetch(url, secret=None, method="GET", context=None):
    """The status and the body, without a browser."""
    headers = {"Authorization": f"Bearer {secret}"} if secret else {}
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    try:
        with opener.open(urllib.request.Request(url, headers=headers, method=method)) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read()


def sign_in(cluster, context=None):
    """The page's address and a session token, as the page's script would get them."""
    address, ticket = login_link(cluster).split("/#ticket=")
    status, body = fetch(f"{address}/api/pass", ticket, "POST", context)
    assert status == 200, body
    return address, body.decode()


class Browser:
    def __init__(self, downloads, *arguments):
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        for argument in (
            "--headless",
            "--no-sandbox",
            "--no-proxy-server",
            "--disable-background-networking",
            "--disable-dev-shm-usage",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            "--window-size=1440,1300",
            *arguments,
        ):
            options.add_argument(argument)
        options.add_experimental_option("prefs", {"download.default_directory": str(downloads)})
        options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
        # Chromium leaves folders behind, and pytest's own are too deep for its sockets.
        self.scratch = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        env = {**os.environ, "TMPDIR": self.scratch.name}
        # With the driver named, Selenium does not look for one on the internet.
        service = webdriver.ChromeService(shutil.which("chromedriver"), env=env)
        self.driver, self.downloads = webdriver.Chrome(options, service), downloads

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.driver.quit()
        self.scratch.cleanup()

    def find(self, selector):
        return self.driver.find_element("css selector", selector)

    def text(self, selector):
        """What a person sees there: nothing, if it is hidden."""
        script = "const e = document.querySelector(arguments[0]);"
        script += "return e?.checkVisibility() ? e.innerText : ''"
        return self.driver.execute_script(script, selector)

    def wait_for(self, selector, words):
        until(lambda: words in self.text(selector), f"{words!r} in {selector}")
        return self.text(selector)

    def wait_for_plot(self):
        plot = self.find("#plot")
        until(lambda: self.text("#leads") and not self.text("#loading"), "the rows")
        until(lambda: plot.get_attribute("aria-busy") == "false", "the dots")

    def search(self, query):
        self.find("#query").clear()
        self.find("#query").send_keys(query + "\n")

    def significant_pixels(self):
        """From the top down."""
        return self.driver.execute_script(SIGNIFICANT_PIXELS)

    def _from_centre(self, x, y):
        plot = self.find("#plot")
        return plot, int(x - plot.size["width"] / 2), int(y - plot.size["height"] / 2)

    def point_at(self, x, y):
        return ActionChains(self.driver, 0).move_to_element_with_offset(*self._from_centre(x, y))

    def scroll_at(self, x, y, pixels):
        origin = ScrollOrigin.from_element(*self._from_centre(x, y))
        ActionChains(self.driver, 0).scroll_from_origin(origin, 0, pixels).perform()

    def complaints(self):
        """Script errors, failed loads and whatever the content security policy stopped."""
        log = self.driver.get_log("browser")
        return [entry["message"] for entry in log if entry["level"] == "SEVERE"]
