"""File input, and the error type of all bad input."""

from pathlib import Path

MAX_INPUT_SIZE = 256 << 20


class InputError(Exception):
    """Bad input or an unusable environment. The command prints it and exits with status 2."""


def read_text_file(path: Path) -> str:
    with path.open("rb") as file:
        content = file.read(MAX_INPUT_SIZE + 1)
    if len(content) > MAX_INPUT_SIZE:
        raise InputError(f"{path}: the file exceeds {MAX_INPUT_SIZE >> 20} MiB")
    try:
        return content.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        line_number = content.count(b"\n", 0, error.start) + 1
        raise InputError(f"{path}:{line_number}: the text is not UTF-8; save it as UTF-8") from None
