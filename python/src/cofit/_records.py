"""The records that the program prints as JSON."""

from dataclasses import dataclass, fields
from typing import Any, Literal, TypeVar

ScanState = Literal[
    "queued", "held", "running", "complete", "incomplete", "refused", "failed", "cancelled"
]


@dataclass(frozen=True)
class Trait:
    """A column of the sites' phenotype files. Its counts are rounded to tens."""

    name: str
    kind: Literal["binary", "quantitative", "categorical"]
    sites: list[str]
    people: int
    cases: int | None


@dataclass(frozen=True)
class ScanStatus:
    """A scan's state and progress. `variants`, `published` and `refused` count variants.

    It is `unconfirmed` if it may be out of date, as while most sites are away.
    """

    id: str
    name: str | None
    phenotype: str
    model: str
    definition: int | None
    analyst: str
    state: ScanState
    reason: str | None
    people: int | None
    cases: int | None
    dry_run: bool
    variants: int
    published: int
    refused: int
    waiting_for: str | None
    seconds_left: int | None
    notices: list[str]
    checks: Literal["not_reached", "skipped", "partial", "passed", "failed"]
    unconfirmed: bool


def state_of(status: ScanStatus) -> str:
    """Returns a scan's state as a message gives it."""
    return f"{status.state} (unconfirmed)" if status.unconfirmed else status.state


Record = TypeVar("Record", Trait, ScanStatus)


def parse(record: type[Record], values: dict[str, Any]) -> Record:
    """Builds a record from a JSON object, and ignores the fields that the record lacks."""
    return record(**{field.name: values[field.name] for field in fields(record)})
