"""Runs the operator's command, which installs one configuration on one node."""

import fcntl
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from .inventory import Node
from .node_config import SA_FILE_NAME

STAGING_DIRECTORY_NAME = "apply-staging~"


class Installer:
    """A context manager. The files of a killed run stay in the plan directory until the next."""

    def __init__(self, plan_directory: Path, command: str) -> None:
        self.directory, self.command = plan_directory.absolute() / STAGING_DIRECTORY_NAME, command

    def __enter__(self) -> "Installer":
        """Waits for the commands of a killed run, which could otherwise undo a later step."""
        self.directory.mkdir(mode=0o700, exist_ok=True)
        descriptor = os.open(self.directory, os.O_RDONLY)
        try:
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                print("Waiting for the commands of an interrupted run to end.", flush=True)
                fcntl.flock(descriptor, fcntl.LOCK_EX)
        finally:
            os.close(descriptor)
        return self

    def __exit__(self, *_: object) -> None:
        shutil.rmtree(self.directory)

    def install_config(self, node: Node, action: str, text: str, key_text: str | None) -> int:
        """Returns the exit status of the command."""
        with tempfile.TemporaryDirectory(dir=self.directory) as directory:
            config_path, key_path = Path(directory, f"{node.name}.toml"), Path(
                directory, SA_FILE_NAME
            )
            config_path.write_text(text)
            key_path.touch(mode=0o600)
            key_path.write_text(key_text or "", errors="surrogateescape")
            environment = os.environ | {
                "SYNCTREE_NODE": node.name,
                "SYNCTREE_ADDRESS": node.management_address,
                "SYNCTREE_CONFIG": os.fspath(config_path),
                "SYNCTREE_KEY_FILE": os.fspath(key_path),
                "SYNCTREE_ACTION": action,
            }
            # With --close, a daemon that the command starts does not inherit the lock.
            arguments = ["flock", "--shared", "--close", os.fspath(self.directory), "/bin/sh", "-c"]
            return subprocess.call(
                [*arguments, self.command], env=environment, stdin=subprocess.DEVNULL
            )
