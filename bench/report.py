"""Quantiles, and the JSON line that ends every benchmark."""

import json
import math
from collections.abc import Iterable, Sequence
from typing import Any

Result = dict[str, Any]

# A run with a non-zero or non-empty value in one of these fields exits 1.
FAILURE_FIELDS = ("incomplete_count", "mismatch_count", "crashed_count", "error")


def compute_percentiles(values: Iterable[float], percents: Iterable[int]) -> list[float]:
    """Uses the nearest rank, so each percentile is one of `values`."""
    ordered = sorted(values)
    return [ordered[max(0, math.ceil(percent * len(ordered) / 100) - 1)] for percent in percents]


def summarize_values(field_template: str, values: Sequence[float]) -> Result:
    """Returns p50, p99 and max, named by `field_template` such as "fetch_{}_s". Returns no field for no values."""
    if not values:
        return {}
    names = (field_template.format(name) for name in ("p50", "p99", "max"))
    return dict(zip(names, compute_percentiles(values, (50, 99, 100)), strict=True))


def has_failure(result: Result) -> bool:
    return any(result.get(name) for name in FAILURE_FIELDS)


def round_numbers(value: object) -> object:
    """Rounds floats recursively. Infinity, the duration of an incomplete operation, becomes null."""
    if isinstance(value, float):
        return round(value, 3 if value < 10 else 2) if math.isfinite(value) else None
    if isinstance(value, dict):
        return {name: round_numbers(item) for name, item in value.items()}
    if isinstance(value, list):
        return [round_numbers(item) for item in value]
    return value


def format_json(value: object) -> str:
    return json.dumps(round_numbers(value), separators=(",", ":"))
