import json
import os
import subprocess
from pathlib import Path

COFIT = os.environ.get("COFIT", "cofit")
REPOSITORY = Path(__file__).resolve().parents[2]


def cofit(*words):
    command = [COFIT, *map(str, words)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


class Bundle:
    """What deploy/lay_out.py wrote, and the options that make the cohorts."""

    def __init__(self, folder):
        self.folder = Path(folder).resolve()
        listing = json.loads((self.folder / "nodes.json").read_text())
        self.nodes = listing["nodes"]
        self.data, self.state = Path(listing["data"]), Path(listing["state"])
        self.cohorts = json.loads((self.folder / "cohorts.json").read_text())

    @property
    def has_hard_traits(self) -> bool:
        return "--hard-traits" in self.cohorts

    def nodes_on(self, address):
        return [node for node in self.nodes if node["machine"] == address]

    def settings_file(self, node: dict) -> Path:
        return self.folder / f"{node['name']}.toml"

    def pid(self, node):
        return int((self.state / "run" / f"{node['name']}.pid").read_text())

    def synth(self, *words):
        cofit("synth", *self.cohorts, *words)

    def ask(self, *words, analyst="analyst"):
        return json.loads(cofit("--json", "--profile", self.folder / f"{analyst}.toml", *words))
