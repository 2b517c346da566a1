"""Follows the guide as its readers would. A machine is a directory, and a shell's variables.

Only two things differ from the page: addresses become loopback ports, and `scp` copies between
those directories.
"""

import os
import re
import signal
import subprocess
from contextlib import suppress

from e2e.cluster import COFIT, HANG_TIMEOUT_S, until
from e2e.ports import free_port
from e2e.settings import settings_of

from .support import ROOT, is_listening

SITES = ["north", "south", "west"]
# Each page goes on with the consortium that the one before it leaves.
PAGES = ["operating.md", "running-a-site.md", "charter.md"]

SCP = r"""
scp() {
  local word paths=()
  for word; do [[ $word == *:* ]] && paths+=(../${word/:/\/}) || paths+=("$word"); done
  cp "${paths[@]}"
}
"""


def section(page, anchor):
    for part in re.split(r"(?m)^(?=## )", page):
        title = part.partition("\n")[0].lower()
        if re.sub(r"[^\w ]", "", title).strip().replace(" ", "-") == anchor:
            return part
    raise AssertionError(f"no section {anchor}")


def steps():
    """Each machine and command, in order, with the sites' page read where the guide says to."""
    guide = "".join((ROOT / "docs" / name).read_text() for name in PAGES)
    joining = (ROOT / "docs/joining.md").read_text()
    follows = r"follows \[[^]]*\]\(joining\.md#([\w-]+)\)"
    whole = re.sub(follows, lambda link: "\n" + section(joining, link[1]), guide)
    blocks = re.findall(r"(?ms)^```sh\n(.*?)\n(.*?)^```", whole)
    assert len(blocks) == (guide + joining).count("```sh"), "a block is never reached"
    for heading, body in blocks:
        assert heading.startswith("# on "), f"a block does not say where it runs: {heading}"
        where = heading.removeprefix("# on ")
        commands = re.findall(r"(?ms)^[^\n]*<<END\n.*?^END\n|^(?:[^\n]*\\\n)*[^\n]+\n", body)
        assert "".join(commands) == body
        for machine in SITES if where == "each site" else where.split(" and "):
            yield from ((machine, command) for command in commands)


class Machines:
    def __init__(self, folder, **variables):
        self.folder, self.variables, self.ports, self.groups = folder, variables, {}, []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for group in self.groups:
            with suppress(ProcessLookupError):
                os.killpg(group, signal.SIGKILL)

    def home(self, machine):
        (self.folder / machine).mkdir(parents=True, exist_ok=True)
        return self.folder / machine

    def localise(self, machine, command):
        def address(match):
            host = match[1] or machine
            if (host, match[2]) not in self.ports:
                self.ports[host, match[2]] = free_port()
            return f"127.0.0.1:{self.ports[host, match[2]]}"

        return re.sub(r"(?:(?:gateway\.)?(\w+)\.example\.org|[\d.]{7,}):(\d+)", address, command)

    def run(self, machine, command):
        """Returns what the command printed."""
        home = self.home(machine)
        (home / ".variables").touch()
        script = (
            f"set -aeuo pipefail\n{SCP}\nsource ./.variables\n"
            f"{self.localise(machine, command)}\nexport -p > .variables"
        )
        path = f"{COFIT.parent}:{os.environ['PATH']}"
        env = {"PATH": path, "HOSTNAME": machine, **self.variables}
        with (home / ".output").open("w") as output:
            streams = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output}
            shell = subprocess.Popen(
                ["bash", "-c", script], cwd=home, env=env, start_new_session=True, **streams
            )
        is_node = command.endswith("&\n")
        self.groups.append(shell.pid)
        code = shell.wait(HANG_TIMEOUT_S)
        printed = (home / ".output").read_text()
        print(f"{machine}$ {command}{printed}", end="")
        if is_node:
            self.await_start(home, command)
        else:
            self.groups.pop()
        assert code == 0, f"on {machine}, {command}{printed}"
        return printed

    @staticmethod
    def await_start(home, command):
        """A reader takes a moment to type the next line."""
        listen = settings_of(home / re.search(r"--config (\S+)", command)[1]).get("listen")
        if listen:
            until(lambda: is_listening(int(listen.rpartition(":")[2])), command)
