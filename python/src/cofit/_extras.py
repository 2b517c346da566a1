"""Checks for the packages that only the extra `analyst` installs."""

from importlib.util import find_spec


def require(*packages: str) -> None:
    """Raises `ModuleNotFoundError`, with the remedy, unless all of `packages` are installed."""
    for package in packages:
        if find_spec(package) is None:
            remedy = "install cofit with its extra `[analyst]`, or run `pip install pandas pyarrow`"
            raise ModuleNotFoundError(f"this method needs {package}: {remedy}", name=package)
