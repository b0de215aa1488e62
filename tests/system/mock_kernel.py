"""Controls tests/mock_kernel, which adds suspend, PHCs and a bond to the real kernel."""

import struct
from pathlib import Path

from harness import BUILD_DIRECTORY


class MockKernel:
    def __init__(self, directory: Path) -> None:
        self.state_path = directory / "mock-kernel-state"
        self.state_path.touch()
        self.set_state()
        library_path = BUILD_DIRECTORY / "test-bin/libmock_kernel.so"
        self.command_prefix = ["env", f"LD_PRELOAD={library_path}"]
        self.command_prefix += [f"MOCK_KERNEL_STATE={self.state_path}"]

    def set_state(self, suspended_ns: int = 0, active_phc_index: int = 0) -> None:
        # The file is mapped, so it must not be truncated.
        with self.state_path.open("r+b") as file:
            file.write(struct.pack("qi4x", suspended_ns, active_phc_index))
