"""What runs on each machine."""

import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from bundle import COFIT, REPOSITORY, Bundle, cofit
from models import REGISTERED

METRICS_PORT_OFFSET = 1000


def lay_out(bundle, addresses, coordinators, workers, policy, ledger, state, port, **cohorts):
    """Addresses go to the coordinators, the gateways, then the workers, and round again."""
    options = [
        "--" + name.replace("_", "-") + ("" if value is True else f"={value}")
        for name, value in cohorts.items()
        if value != "" and value is not False
    ]
    people = site_sizes([option for option in options if not option.startswith("--variants")])
    nodes = ["coordinator"] * coordinators + [f"gateway {site} {n}" for site, n in people.items()]
    shares = share_out(workers, people)
    # Each site's first worker comes first, so that with few addresses it joins its gateway.
    nodes += [f"worker {site}" for site in people]
    nodes += [f"worker {site}" for site in people for _ in range(shares[site] - 1)]
    others = addresses[coordinators:] or addresses
    places = [addresses[i % len(addresses)] for i in range(coordinators)]
    places += [others[i % len(others)] for i in range(len(nodes) - coordinators)]

    with tempfile.NamedTemporaryFile("w") as listing:
        listing.write("".join(f"{place} {node}\n" for place, node in zip(places, nodes)))
        listing.flush()
        words = ["--out", bundle, "--data", f"{state}/data", "--state", state, "--cofit", COFIT]
        words += ["--stores-given", f"--first-port={port}"]
        words += ["--policy", policy, "--register", ",".join(REGISTERED)]
        words += ["--ledger", ledger] if ledger else []
        script = REPOSITORY / "deploy/lay_out.py"
        subprocess.run([sys.executable, script, listing.name, *words], check=True)
    Path(bundle, "cohorts.json").write_text(json.dumps(options))
    consortium = Bundle(bundle)
    for address in set(places):
        for number, node in enumerate(consortium.nodes_on(address), port + METRICS_PORT_OFFSET):
            with consortium.settings_file(node).open("a") as settings:
                settings.write(f'metrics = "127.0.0.1:{number}"\n')
    print("workers:", shares)


def site_sizes(options):
    with tempfile.TemporaryDirectory() as data:
        cofit("synth", *options, "--variants=100", "--no-genotypes", "--out", data)
        tables = sorted(Path(data).glob("sites/*/phenotypes.tsv"))
        return {table.parent.name: table.read_bytes().count(b"\n") - 1 for table in tables}


def share_out(workers, people):
    """One each, and every further one to the site whose workers have the most people."""
    shares = dict.fromkeys(people, 1)
    for _ in range(workers - len(people)):
        shares[max(people, key=lambda site: people[site] / shares[site])] += 1
    return shares


def prepare(bundle, address):
    """Writes this machine's phenotype files and shards. Run it again to resume."""
    bundle, began = Bundle(bundle), time.monotonic()
    nodes = bundle.nodes_on(address)
    others = [node for node in nodes if node["role"] != "worker"]
    # A machine without nodes is the analyst's.
    if (others or not nodes) and not (bundle.data / "variants.tsv").exists():
        only = ["--site", others[0]["site"]] if len(others) == 1 and others[0]["site"] else []
        bundle.synth("--no-genotypes", "--out", bundle.data, *only)
    for node in (node for node in nodes if node["role"] == "worker"):
        store, shard = bundle.state / node["name"] / "store", "%d/%d" % tuple(node["shard"])
        bundle.synth("--site", node["site"], "--shard", shard, "--store", store)
    print(f"prepared {address} in {time.monotonic() - began:.0f} s")


def add_endpoints(bundle: str, address: str, count: int) -> None:
    """Gives the phenotype files of this machine's gateways so many further traits."""
    consortium = Bundle(bundle)
    for site in (it["site"] for it in consortium.nodes_on(address) if it["role"] == "gateway"):
        with tempfile.TemporaryDirectory(dir=consortium.state) as data:
            consortium.synth("--endpoints", count, "--site", site, "--no-genotypes", "--out", data)
            for table in ["dictionary.tsv", f"sites/{site}/phenotypes.tsv"]:
                Path(data, table).replace(consortium.data / table)


def signal_all(bundle, nodes, number):
    for node in nodes:
        with suppress(ProcessLookupError, ValueError):  # It is down, or just starting.
            os.kill(bundle.pid(node), number)


def slow(bundle, address, site, factor, seconds):
    """Lets a site's workers run for only one part in `factor` of the time."""
    bundle, end = Bundle(bundle), time.monotonic() + seconds
    nodes = [n for n in bundle.nodes_on(address) if (n["site"], n["role"]) == (site, "worker")]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    while nodes and time.monotonic() < end:
        try:
            signal_all(bundle, nodes, signal.SIGSTOP)
            time.sleep(0.05 * (factor - 1))
        finally:
            signal_all(bundle, nodes, signal.SIGCONT)
        time.sleep(0.05)


def churn(bundle, address, every, seconds):
    """Kills and restarts one site at a time. Machines agree on which by their clocks."""
    bundle, end = Bundle(bundle), time.monotonic() + seconds
    sites = sorted({node["site"] for node in bundle.nodes if node["site"]})
    while time.monotonic() < end:
        time.sleep(every - time.time() % every)
        victim = random.Random(round(time.time() / every)).choice(sites)
        nodes = [node for node in bundle.nodes_on(address) if node["site"] == victim]
        signal_all(bundle, nodes, signal.SIGKILL)
        for node in nodes:
            subprocess.run([bundle.folder / "start", node["name"]], check=True)
            print(f"{time.time():.0f} restarted {node['name']}", flush=True)
