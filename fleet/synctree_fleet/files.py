"""File input and output, and the error type of all bad input."""

import os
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


def write_text_file(path: Path | str, text: str, mode: int = 0o666) -> bool:
    """Replaces an existing file atomically, and never writes through a symbolic link.

    Returns false, with no effect, if the file already has that content.
    """
    content = text.encode()
    try:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
    except FileExistsError:
        if not os.path.islink(path):
            with open(path, "rb") as existing_file:
                if existing_file.read() == content:
                    return False
        temporary_path = f"{path}.{os.urandom(8).hex()}~"
        write_text_file(temporary_path, text, mode)
        os.replace(temporary_path, path)
        return True
    with open(descriptor, "wb") as file:
        file.write(content)
    return True
