#!/usr/bin/env python3
"""Writes the keys, the charter and every node's settings for a trial on separate machines.

    deploy/lay_out.py machines.txt --out bundle --data /srv/data --state /srv/state

machines.txt has a line for each node. A machine may appear on several.

    # ADDRESS  ROLE         SITE   PEOPLE (gateways: for the privacy groups) or THREADS (workers)
    10.0.0.1   coordinator
    10.0.0.2   gateway      oslo   21000
    10.0.0.3   worker       oslo   8

Copy the bundle to every machine, and run `bundle/start ADDRESS` there; `bundle/start NODE` starts
one node again. Then, anywhere: `cofit --profile bundle/analyst.toml freeze --variants ...`.
Each worker keeps a shard of its site's store on its own disk, under STATE/NODE.

One bundle holds everybody's secret keys, which suits a trial by one team. In a real consortium
each member makes its own: see docs/operating.md.
"""

import argparse
import json
import shlex
import subprocess
import tomllib
from collections import Counter
from pathlib import Path

GENOTYPE_SUFFIXES = (".pgen", ".bed", ".bgen", ".vcf.gz", ".bcf")

START = """#!/bin/sh
# Starts the nodes of one machine, or one node by its name. COFIT names the program.
# It fails if a node stops within four seconds; one that is already running takes three to say so.
cd "$(dirname "$0")" || exit
started=
start() {{
    mkdir -p {state}/"$2" {state}/run
    setsid "${{COFIT:-cofit}}" "$1" --config "$2.toml" --pid-file {state}/run/"$2.pid" \\
        </dev/null >>{state}/"$2"/node.log 2>&1 &
    started="$started $2:$!"
}}
{nodes}
[ -n "$started" ] || {{ echo "no node has the name or the address $1" >&2; exit 1; }}
sleep 4
for node in $started; do
    kill -0 "${{node#*:}}" 2>/dev/null && continue
    echo "${{node%:*}} has stopped:" >&2
    tail -n 3 {state}/"${{node%:*}}"/node.log >&2
    failed=1
done
exit "${{failed:-0}}"
"""


def read_machines(text, first_port):
    """The nodes, each with its name and the address that it listens on, or its shard."""
    nodes, numbers, ports = [], Counter(), Counter()
    for line in text.splitlines():
        if not (fields := line.split("#")[0].split()):
            continue
        machine, role, site, size = (fields + [None, None])[:4]
        numbers[role, site] += 1
        number = numbers[role, site]
        name = {
            "coordinator": f"coordinator-{number}",
            "gateway": f"{site}-gateway",
            "worker": f"{site}-worker-{number}",
        }[role]
        node = {"name": name, "role": role, "site": site, "machine": machine}
        if role == "worker":
            node |= {"threads": size and int(size), "shard": [number - 1]}
        else:
            node |= {"port": first_port + ports[machine], "people": int(size or 1000)}
            ports[machine] += 1
        nodes.append(node)
    for node in nodes:
        node.get("shard", []).append(numbers["worker", node["site"]])
    return nodes


class Bundle:
    def __init__(self, options):
        self.options, self.folder, self.keys = options, Path(options.out), {}
        (self.folder / "keys").mkdir(parents=True)

    def cofit(self, *words):
        command = [self.options.cofit, *map(str, words)]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    def key(self, name):
        if name not in self.keys:
            self.keys[name] = self.cofit("key", "new", self.folder / "keys" / f"{name}.key")
        return self.keys[name]

    def write(self, name, **settings):
        """JSON's strings, numbers and lists are TOML's too."""
        lines = [f"{key} = {json.dumps(v)}\n" for key, v in settings.items() if v is not None]
        (self.folder / f"{name}.toml").write_text("".join(lines))

    def write_charter(self, nodes):
        words = ["--name", "trial", "--analyst", f"analyst,{self.key('analyst')}"]
        words += ["--analyst", f"second-analyst,{self.key('second-analyst')}"]
        words += ["--approver", "second-analyst", "--policy", self.options.policy]
        for node in nodes:
            name = node["name"]
            if node["role"] == "gateway":
                words += ["--site", f"{node['site']},{self.key(name)},{node['people']}"]
            elif node["role"] == "coordinator":
                address = f"{node['machine']}:{node['port']}"
                words += ["--coordinator", f"{name},{self.key(name)},{address}"]
        words += ["--register", self.options.register] if self.options.register else []
        words += ["--groups", self.options.groups] if self.options.groups else []
        words += [word for rule in self.options.rule for word in ("--rule", rule)]
        self.cofit("charter", "init", "--out", self.folder / "charter.toml", *words)
        for analyst in ("analyst", "second-analyst"):
            self.write(analyst, charter="charter.toml", key=f"keys/{analyst}.key")

    def write_node(self, node, gateways):
        name, site, state, data = node["name"], node["site"], self.options.state, self.options.data
        if node["role"] == "worker":
            return self.write_worker(node, gateways[site])
        if node["role"] == "coordinator":
            own = {"ledger": self.options.ledger or f"{state}/ledger"}
        else:
            own = {
                "state_dir": f"{state}/{name}",
                "worker_keys": [self.key(f"{site}-workers")],
                "phenotypes": f"{data}/sites/{site}/phenotypes.tsv",
                "history_dir": f"{state}/archive/{site}",
                "delegate_consent": True,
            }
            # A freeze needs the list at one site, and given stores come without it.
            if self.options.stores_given and site == max(gateways):
                own["variants"] = f"{data}/variants.tsv"
        listen = f"0.0.0.0:{node['port']}"
        self.write(name, charter="charter.toml", key=f"keys/{name}.key", listen=listen, **own)

    def write_worker(self, node, gateway):
        folder = Path(self.options.data, "sites", node["site"])
        inputs = {}
        if not self.options.stores_given:
            files = [str(f) for f in sorted(folder.iterdir()) if f.name.endswith(GENOTYPE_SUFFIXES)]
            variants = f"{self.options.data}/variants.tsv"
            inputs = {"genotypes.files": files, "genotypes.variants": variants}
            inputs["genotypes.shard"] = node["shard"]
            if (path := folder / "declarations.toml").exists():
                declared = tomllib.loads(path.read_text())
                if declared.get("sex", "samples") not in ("samples", "ploidy"):
                    declared["sex"] = str(folder / declared["sex"])
                inputs |= {f"genotypes.{name}": value for name, value in declared.items()}
        self.write(
            node["name"],
            key=f"keys/{node['site']}-workers.key",
            gateway=f"{gateway['machine']}:{gateway['port']}",
            gateway_key=self.key(gateway["name"]),
            store=f"{self.options.state}/{node['name']}/store",
            threads=node["threads"],
            **inputs,
        )

    def write_all(self, nodes):
        self.write_charter(nodes)
        gateways = {node["site"]: node for node in nodes if node["role"] == "gateway"}
        for node in nodes:
            self.write_node(node, gateways)
        line = 'case "$1" in {machine} | {name}) start {role} {name} ;; esac'
        starts = "\n".join(line.format(**node) for node in nodes)
        start = self.folder / "start"
        start.write_text(START.format(state=shlex.quote(self.options.state), nodes=starts))
        start.chmod(0o755)
        listing = {"data": self.options.data, "state": self.options.state, "nodes": nodes}
        (self.folder / "nodes.json").write_text(json.dumps(listing, indent=1))


def parser():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("machines", type=Path)
    parser.add_argument("--out", required=True, help="the bundle: a new folder")
    parser.add_argument(
        "--data",
        required=True,
        help="holds variants.tsv and sites/SITE, at this absolute path here and on the machines",
    )
    parser.add_argument("--state", required=True, help="where nodes write, as an absolute path")
    parser.add_argument("--ledger", help="a postgres:// URL; by default embedded, in STATE/ledger")
    parser.add_argument("--policy", default="standard", choices=["standard", "strict"])
    parser.add_argument("--register", metavar="A,B,C", help="the usual covariates")
    parser.add_argument("--rule", action="append", default=[], metavar="NAME=VALUE")
    parser.add_argument(
        "--groups", metavar="N", help="the number of privacy groups; by default one"
    )
    parser.add_argument("--first-port", type=int, default=7400)
    parser.add_argument("--cofit", default="cofit", help="the program")
    parser.add_argument(
        "--stores-given", action="store_true", help="workers' stores are filled by other means"
    )
    return parser


if __name__ == "__main__":
    options = parser().parse_args()
    Bundle(options).write_all(read_machines(options.machines.read_text(), options.first_port))
