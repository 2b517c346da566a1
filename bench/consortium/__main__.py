"""A synthetic consortium on any Linux machines, at any size. Needs only Python and `cofit`.

    here            python3 bench/consortium lay-out BUNDLE ADDRESS... --variants 9000000 ...
    copy the program, this folder and BUNDLE to every machine; then
    on each         python3 bench/consortium prepare BUNDLE ADDRESS;  BUNDLE/start ADDRESS
    on the first    python3 bench/consortium freeze BUNDLE
                    python3 bench/consortium run BUNDLE --load one|week|repeats
                    python3 bench/consortium sample BUNDLE SCAN --out rows.tsv
    anywhere        .venv/bin/python bench/consortium check BUNDLE rows.tsv -- --pheno disease ...

Meanwhile, on any machine: `usage`, and the troubles `slow` and `churn`. Delays and bandwidth caps
are the network's business. COFIT names the program.
"""

import argparse
import subprocess

import checks
import load
import machines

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
        sub.add_argument("--" + name.replace("_", "-"), default=default, type=type(default))


command(
    machines.lay_out,
    "addresses+",
    sites=14,
    people=620_000,
    variants=9_000_000,
    seed=1,
    preset="borealis",
    coordinators=1,
    workers=112,
    policy="strict",
    min_carriers=1000,
    ledger="",
    state="/srv/cofit",
    port=7400,
)
command(machines.prepare, "address")
command(machines.usage, "address")
command(machines.slow, "address", site="site01", factor=3.0, seconds=600.0)
command(machines.churn, "address", every=10.0, seconds=600.0)
command(load.freeze)
command(load.run, load="one", region="", scans=4, interloper=0.0, rate_every=30.0)
command(checks.sample, "scan", out="rows.tsv", rows=2000)
command(checks.check, "rows", "oracle_options+")

options = vars(parser.parse_args())
try:
    options.pop("function")(**options)
except subprocess.CalledProcessError as failed:
    raise SystemExit(failed.returncode) from None
