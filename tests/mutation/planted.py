"""Plants each bug in `planted/` in the nodes' real code, and checks that a test then fails.

    .venv/bin/python tests/mutation/planted.py [NAME ...]

A patch's first lines say what the bug is, which command must fail, and what that must print. The
last makes sure that it fails because of the bug. This takes one build for each patch, so it is not
part of `./test.sh`.
"""

import re
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]


def apply(patch, *options):
    command = ["git", "apply", *options, patch]
    return subprocess.run(command, cwd=ROOT, capture_output=True).returncode == 0


def problem(patch):
    """Returns why the patch's bug was not caught, or `None` if it was."""
    header = dict(re.findall(r"^(Command|Output): (.*)$", patch.read_text(), re.MULTILINE))
    if not apply(patch):
        return "the patch no longer applies; plant the same bug in the present code"
    try:
        streams = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        done = subprocess.run(header["Command"], shell=True, cwd=ROOT, **streams)
    finally:
        assert apply(patch, "--reverse"), f"cannot undo {patch}"
    if done.returncode == 0:
        return "the test passed"
    if header["Output"] not in done.stdout:
        return f"the test failed for another reason:\n{done.stdout[-2000:]}"
    return None


def main(names):
    patches = [HERE / "planted" / f"{name}.patch" for name in names]
    missed = 0
    for patch in patches or sorted(HERE.glob("planted/*.patch")):
        why = problem(patch)
        print(f"{patch.stem}: {why or 'caught'}", flush=True)
        missed += why is not None
    return missed


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]) > 0)
