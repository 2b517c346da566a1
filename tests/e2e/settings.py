"""The settings files of a local cluster's nodes, read and changed as an operator would."""

import json
import re
import tomllib


def settings_of(config):
    return tomllib.loads(config.read_text())


def amend(config, **settings):
    """Sets top-level settings, and those in tables that are there already."""
    text = config.read_text()
    for name, value in settings.items():
        line = f"{name} = {json.dumps(value, default=str)}"
        text, count = re.subn(f"(?m)^{name} = .*", lambda _: line, text)
        text = text if count else f"{line}\n{text}"
    config.write_text(text)
