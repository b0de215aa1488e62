"""Helpers for terminal output."""

MAX_LISTED_NAME_COUNT = 3
MAX_LISTED_LINE_COUNT = 20


def format_count(count: int, singular_noun: str) -> str:
    return f"{count:,} {singular_noun}{'' if count == 1 else 's'}"


def format_names(names: list[str]) -> str:
    text = ", ".join(names[:MAX_LISTED_NAME_COUNT])
    omitted_count = len(names) - MAX_LISTED_NAME_COUNT
    return f"{text} and {omitted_count:,} more" if omitted_count > 0 else text


def truncate_lines(lines: list[str]) -> list[str]:
    omitted_count = len(lines) - MAX_LISTED_LINE_COUNT
    if omitted_count <= 0:
        return lines
    return [*lines[:MAX_LISTED_LINE_COUNT], f"... and {omitted_count:,} more"]
