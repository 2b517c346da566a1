"""The frozen vectors, which the Rust code replays, are what the written protocol gives."""

import json
from pathlib import Path

import protocol_vectors


def test_the_frozen_vectors_follow_from_the_protocol():
    frozen = Path(__file__).parents[1] / "docs" / "protocol-vectors.json"
    assert json.loads(frozen.read_text()) == protocol_vectors.vectors()
