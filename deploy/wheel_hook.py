"""Puts the `cofit` program into the wheel. Cargo builds it, unless `COFIT_PROGRAM` names one."""

import json
import os
import platform
import shutil
import subprocess
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


def compile_program(root: str) -> str:
    """Returns the path of the program, wherever Cargo's settings have put it."""
    if not shutil.which("cargo"):
        raise SystemExit(
            "cannot build cofit without Rust: install it from https://rustup.rs, "
            "or install a release's wheel, which needs no Rust"
        )
    command = [
        "cargo",
        "build",
        "--release",
        "--locked",
        "--message-format=json-render-diagnostics",
    ]
    built = subprocess.run(command, cwd=root, check=True, stdout=subprocess.PIPE)
    messages = map(json.loads, built.stdout.splitlines())
    (program,) = (message["executable"] for message in messages if message.get("executable"))
    return str(program)


class ProgramHook(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        program = os.environ.get("COFIT_PROGRAM") or compile_program(self.root)
        build_data["shared_scripts"] = {str(Path(program).resolve(strict=True)): "cofit"}
        build_data["pure_python"] = False
        # Only `package.sh` checks which glibc the program needs, so only it may claim `manylinux`.
        system = os.environ.get("COFIT_WHEEL_SYSTEM", "linux")
        build_data["tag"] = f"py3-none-{system}_{platform.machine()}"
