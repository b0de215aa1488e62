"""Extracts examples from the manual."""

import re

from harness import SOURCE_DIRECTORY


def find_example(page_name: str, language: str, marker: str = "") -> str:
    """Returns the first code block in `language` that contains `marker`."""
    page = (SOURCE_DIRECTORY / "docs" / page_name).read_text()
    blocks = re.findall(rf"^```{language}\n(.*?)^```", page, re.MULTILINE | re.DOTALL)
    return next(block for block in blocks if marker in block)
