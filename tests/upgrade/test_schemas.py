"""No stored format changes unnoticed."""

import pytest

from .schemas import SNAPSHOT, describe, read_sources

ADVICE = """A stored or signed type has changed. If a release has written it, raise its FORMAT, and
keep reading the old one (see CONTRIBUTING.md). Then run `python tests/upgrade/schemas.py`."""


def test_the_stored_types_are_those_of_the_snapshot():
    assert describe(read_sources()) == SNAPSHOT.read_text(), ADVICE


@pytest.mark.parametrize(
    "opening",
    [
        "struct Analysis {",
        "struct NullModel {",
        "struct LeverageMoments {",
        "enum LedgerEvent {",
        "enum RoundedOutcome {",
        "struct IdentityProof {",
        "struct WireList<'a> {",
        "struct EligibilityTables {",
    ],
)
def test_an_added_field_or_variant_is_noticed(opening):
    sources = read_sources()
    planted = {
        path: text.replace(opening, f"{opening}\n    Planted,") for path, text in sources.items()
    }
    assert "Planted" in describe(planted)
