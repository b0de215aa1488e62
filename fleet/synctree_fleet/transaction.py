"""Changes a plan directory durably, and either completely or not at all.

Each new file is first written beside its destination. Creating the commit marker then makes these
staged files the directory's content, and they are renamed. The next writer completes or discards
an interrupted transaction.

Small files can be staged together in a redo log instead, and are then overwritten in place. That
allocates and frees no inode or block; see journal/fleet-plan-speed.md.
"""

import contextlib
import ctypes
import fcntl
import functools
import json
import os
import stat
import tempfile
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .files import InputError
from .processes import MIN_NODES_PER_PROCESS, map_shares, run_forked

STAGED_SUFFIX = ".staged~"
REDO_LOG_SUFFIX = ".redo~"
# A kill cannot interrupt the write of one page.
MAX_OVERWRITTEN_SIZE = 4096
COMMIT_MARKER_NAME = "plan-commit~"
SUBDIRECTORY_NAMES = ("configs", "prometheus", ".")
# Concurrent calls of fsync share one commit of the file system's journal.
SYNC_THREAD_COUNT = 16
# For more files, one syncfs is faster, although it also writes other programs' data.
MAX_FSYNC_COUNT = 2000
WRITE_BUFFER_SIZE = 1 << 16


def sync_paths(paths: list[str]) -> None:
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def sync_file_system(path: str) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        if ctypes.CDLL(None, use_errno=True).syncfs(descriptor) != 0:
            raise OSError(error_number := ctypes.get_errno(), os.strerror(error_number), path)
    finally:
        os.close(descriptor)


def rename_staged_files(paths: list[str]) -> None:
    for path in paths:
        os.replace(path, path.removesuffix(STAGED_SUFFIX))


def list_subdirectories(directory: Path) -> list[str]:
    return [os.fspath(directory / name) for name in SUBDIRECTORY_NAMES]


def sync_files(directory: Path, paths: list[str]) -> None:
    if len(paths) > MAX_FSYNC_COUNT:
        for subdirectory in list_subdirectories(directory):
            sync_file_system(subdirectory)
    else:
        shares = [paths[index::SYNC_THREAD_COUNT] for index in range(SYNC_THREAD_COUNT)]
        with ThreadPoolExecutor(SYNC_THREAD_COUNT) as executor:
            list(executor.map(sync_paths, filter(None, shares)))


def can_overwrite(path: str, text: str) -> bool:
    """Excludes a symbolic or hard link, whose other name must keep its content."""
    try:
        status = os.lstat(path)
    except FileNotFoundError:
        return False
    return (
        stat.S_ISREG(status.st_mode)
        and (status.st_nlink, status.st_uid) == (1, os.geteuid())
        and bool(status.st_mode & stat.S_IWUSR)
        and max(status.st_size, len(text.encode())) <= MAX_OVERWRITTEN_SIZE
    )


def replay_redo_log(directory: Path, log_path: Path) -> list[str]:
    """Returns the paths that it has written. A shorter text first gets trailing newlines."""
    paths = []
    for name, text in json.loads(log_path.read_bytes()).items():
        paths.append(path := f"{directory}/{name}")
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW, 0o666)
        try:
            content = text.encode()
            padded_content = content.ljust(os.lseek(descriptor, 0, os.SEEK_END), b"\n")
            if os.pwrite(descriptor, padded_content, 0) < len(padded_content):
                raise InputError(f"cannot write all of {path}")
            if len(content) < len(padded_content):
                os.ftruncate(descriptor, len(content))
        finally:
            os.close(descriptor)
    return paths


def finish_redo_logs(directory: Path, is_committed: bool) -> None:
    log_paths = list(directory.glob(f"*{REDO_LOG_SUFFIX}"))
    if is_committed and log_paths:
        calls = [functools.partial(replay_redo_log, directory, path) for path in log_paths]
        results = run_forked(calls) if len(calls) > 1 else [calls[0]()]
        sync_files(directory, [path for paths in results for path in paths])
    for path in log_paths:
        path.unlink()


def finish_transaction(directory: Path) -> None:
    """Renames the staged files if they are committed, and otherwise removes them."""
    marker_path, subdirectories = directory / COMMIT_MARKER_NAME, list_subdirectories(directory)
    is_committed = marker_path.exists()
    finish_redo_logs(directory, is_committed)
    for subdirectory in subdirectories:
        names = [name for name in os.listdir(subdirectory) if name.endswith(STAGED_SUFFIX)]
        paths = [f"{subdirectory}/{name}" for name in names]
        if not is_committed:
            for path in paths:
                os.remove(path)
        elif len(paths) > MIN_NODES_PER_PROCESS:
            map_shares(
                rename_staged_files, paths
            )  # Most of the time goes to freeing the old files.
        else:
            rename_staged_files(paths)
    if is_committed:
        sync_paths(subdirectories)
        marker_path.unlink()
        sync_paths([os.fspath(directory)])


@contextlib.contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Excludes other writers, which must not change the directory between a read and a write."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InputError(
                f"another plan, commission or apply is using {directory}; try again after it"
            ) from None
        if (directory / COMMIT_MARKER_NAME).exists():
            finish_transaction(directory)
        yield
    finally:
        os.close(descriptor)


def get_committed_path(directory: Path, name: str) -> Path:
    """Returns the path at which a reader without the lock finds the content of the file `name`."""
    staged_path = directory / (name + STAGED_SUFFIX)
    is_staged = (directory / COMMIT_MARKER_NAME).exists() and staged_path.exists()
    return staged_path if is_staged else directory / name


class Transaction:
    """A context manager that commits unless its block raises an exception."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.staged_paths: list[str] = []

    def __enter__(self) -> "Transaction":
        for subdirectory in list_subdirectories(self.directory):
            os.makedirs(subdirectory, exist_ok=True)
        finish_transaction(self.directory)
        return self

    def read_file(self, name: str) -> bytes | None:
        try:
            with open(f"{self.directory}/{name}", "rb", buffering=0) as file:
                return file.readall()
        except FileNotFoundError:
            return None

    def write_file(self, name: str, text: str, mode: int = 0o666) -> None:
        """Skips a file that already has `text`."""
        if self.read_file(name) != (content := text.encode(errors="surrogateescape")):
            self.stage_file(name, [content], mode)

    def stage_file(self, name: str, chunks: Iterable[bytes], mode: int = 0o666) -> None:
        """Replaces a symbolic link instead of its target."""
        path = f"{self.directory}/{name}"
        descriptor = os.open(path + STAGED_SUFFIX, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
        try:
            with open(descriptor, "wb", WRITE_BUFFER_SIZE) as file:
                file.writelines(chunks)
        except OSError as error:
            raise InputError(f"cannot write {path}: {error.strerror}") from None
        self.staged_paths.append(path + STAGED_SUFFIX)

    def stage_texts(self, texts: dict[str, str]) -> None:
        """`texts` is by file name. Trailing newlines must not change the meaning of a text."""
        logged_texts = {}
        for name, text in texts.items():
            if can_overwrite(f"{self.directory}/{name}", text):
                logged_texts[name] = text
            else:
                self.stage_file(name, [text.encode()])
        if logged_texts:
            descriptor, path = tempfile.mkstemp(REDO_LOG_SUFFIX, "plan-", self.directory)
            with open(descriptor, "w") as file:
                file.write(json.dumps(logged_texts))
            self.staged_paths.append(path)

    def commit_files(self) -> None:
        sync_files(self.directory, self.staged_paths)
        sync_paths(list_subdirectories(self.directory))
        (self.directory / COMMIT_MARKER_NAME).touch()
        sync_paths([os.fspath(self.directory)])

    def __exit__(self, exception_type: object, *_: object) -> None:
        try:
            if exception_type is None and self.staged_paths:
                self.commit_files()
        finally:
            finish_transaction(self.directory)
