"""A synthetic consortium on any Linux machines, at any size. Needs only Python and `cofit`.

    here            python3 bench/consortium lay-out BUNDLE ADDRESS... --variants 9000000 ...
    copy the program, this folder and BUNDLE to every machine, the analyst's too; then
    on each         python3 bench/consortium machine BUNDLE ADDRESS --at TIME > ADDRESS.log
    the analyst     python3 bench/consortium analyst BUNDLE --at TIME --pcs own|shared --out rows
    anywhere        .venv/bin/python bench/consortium check BUNDLE rows/*.tsv --pcs own|shared
                    python3 bench/consortium rates BUNDLE *.log
                    python3 bench/consortium phases BUNDLE *.log

That is the whole week with its faults. TIME is the Unix time at which it begins, which must leave
room for drawing the shards and freezing them. To rehearse on few variants, shorten `--minute`.
For a harder week, give `lay-out` the options `--preset diverse --exact-zeros --hard-traits`.

The other commands are the steps, for shorter stretches: `prepare` and BUNDLE/start on each machine,
with `troubles` or `watch`, `slow` and `churn`; then `freeze`, and `whole-week` or `run`, `snapshot`,
`sample`, `cancel` and `look-ups`. After `add-endpoints` on each gateway, `run --load 1000` submits
a data freeze's traits. `rounds` shows what look-ups waited for, from the gateways' audit logs.
Delays and bandwidth caps are the network's business. COFIT names the program.
"""

import argparse
import subprocess

import checks
import load
import machines
import meters
import phases
import rounds
import unattended

parser = argparse.ArgumentParser(
    prog="bench/consortium", description=__doc__, formatter_class=argparse.RawTextHelpFormatter
)
commands = parser.add_subparsers(required=True)


def command(function, *positional, **options):
    sub = commands.add_parser(function.__name__.replace("_", "-"), help=function.__doc__)
    sub.set_defaults(function=function)
    for name in ("bundle", *positional):
        sub.add_argument(name.rstrip("+"), nargs="+" if name.endswith("+") else None)
    for name, default in options.items():
        kind = {"action": "store_true"} if default is False else {"type": type(default)}
        sub.add_argument("--" + name.replace("_", "-"), default=default, **kind)


command(
    machines.lay_out,
    "addresses+",
    sites=14,
    people=620_000,
    variants=9_000_000,
    seed=1,
    preset="borealis",
    hard_traits=False,
    exact_zeros=False,
    coordinators=1,
    workers=112,
    policy="standard",
    ledger="",
    state="/srv/cofit",
    port=7400,
)
command(unattended.machine, "address", at=0.0, minute=60.0, skip="")
command(unattended.analyst, at=0.0, minute=60.0, pcs="own", out="rows", look_ups=20)
command(unattended.troubles, "address", at=0.0, minute=60.0, skip="")
command(unattended.whole_week, at=0.0, minute=60.0, pcs="own", out="rows", look_ups=20)
command(machines.prepare, "address")
command(machines.add_endpoints, "address", count=1000)
command(meters.watch, "address", every=10.0)
command(meters.rates, "logs+", since=0.0, seconds=float("inf"))
command(phases.phases, "logs+")
command(rounds.rounds, "logs+", since=0.0, each=0)
command(machines.slow, "address", site="site01", factor=3.0, seconds=600.0)
command(machines.churn, "address", every=10.0, seconds=600.0)
command(load.freeze)
command(load.run, load="one", pcs="own", region="", rate_every=30.0, seconds=float("inf"))
command(load.cancel)
command(load.look_ups, pcs="own", count=20)
command(checks.snapshot, "name", "trait", "label")
command(checks.sample, "name", "trait", out="rows", rows=80)
command(checks.check, "samples+", pcs="own")

options = vars(parser.parse_args())
try:
    options.pop("function")(**options)
except subprocess.CalledProcessError as failed:
    raise SystemExit(failed.returncode) from None
