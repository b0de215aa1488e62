"""A Debian 12 machine under software emulation, with its own kernel, clock, systemd and udev.

Its two network interfaces each have a PHC, and are connected only to each other.
"""

import re
from pathlib import Path
from typing import Iterable

from harness import run_command

BASE_PACKAGES = {"systemd-sysv", "udev", "dbus", "linux-image-amd64", "tiny-initramfs", "iproute2"}
# A full set of kernel modules would be most of the disk image.
KERNEL_MODULES = ["e1000e", "virtio*", "ext4", "jbd2", "mbcache", "crc16", "crc32c_generic"]
KERNEL_MODULES += ["sch_ingress", "cls_bpf"]
KERNEL_MODULES += ["veth", "bridge", "8021q", "garp", "mrp", "stp", "llc", "bonding", "tls"]
# The initramfs that the kernel's package builds has the drivers of the host's disk.
INITRAMFS_COMMAND = (
    "mktirfs -o /initrd.img --auto-modules=no --microcode=no "
    "--include-modules=virtio_pci,virtio_blk,crc32c_generic,ext4 $(ls /lib/modules)"
)


def list_dependencies(package_paths: Iterable[Path]) -> set[str]:
    """Returns the packages that `package_paths` depend on and do not contain."""
    names, dependencies = set(), set()
    for path in package_paths:
        names.add(run_command("dpkg-deb", "--field", path, "Package").stdout.strip())
        depends_field = run_command("dpkg-deb", "--field", path, "Depends").stdout
        dependencies.update(re.findall(r"(?:^|, )([^\s,]+)", depends_field))
    return dependencies - names


def create_machine(directory: Path, packages: set[str], file_directory: Path) -> None:
    """Installs `packages`, and copies the contents of `file_directory` to /mnt."""
    directory.mkdir()
    hooks = [f"sync-in {file_directory} /mnt", f"chroot \"$1\" sh -c '{INITRAMFS_COMMAND}'"]
    hooks += [f"download /{name} {directory / name}" for name in ("vmlinuz", "initrd.img")]
    run_command(
        *["mmdebstrap", "--variant=apt", f"--include={','.join(BASE_PACKAGES | packages)}"],
        "--dpkgopt=path-exclude=/lib/modules/*.ko",
        *(f"--dpkgopt=path-include=/lib/modules/*/{name}.ko" for name in KERNEL_MODULES),
        *(f"--customize-hook={hook}" for hook in hooks),
        *["bookworm", directory / "disk.ext2"],
        timeout_s=1800,
    )
    run_command("e2fsck", "-fy", directory / "disk.ext2", expected_status=None)
    run_command("resize2fs", directory / "disk.ext2", "1G")


def boot_machine(directory: Path, command: str) -> str:
    """Boots, runs `command` as root, powers off, and returns the console's output."""
    kernel_options = (
        "root=/dev/vda rw console=ttyS0 quiet panic=-1 net.ifnames=0 "
        "systemd.unit=multi-user.target systemd.mask=serial-getty@ttyS0.service "
        f'systemd.wants=kernel-command-line.service systemd.run="{command}"'
    )
    arguments = [
        *["-accel", "tcg", "-m", "1024", "-nodefaults"],
        *["-display", "none", "-serial", "file:console"],
        *["-kernel", "vmlinuz", "-initrd", "initrd.img", "-append", kernel_options, "-no-reboot"],
        *["-drive", "file=disk.ext2,format=raw,if=virtio,cache=unsafe"],
    ]
    for port in ("port0", "port1"):
        arguments += ["-netdev", f"hubport,id={port},hubid=0"]
        arguments += ["-device", f"e1000e,netdev={port},romfile="]
    run_command("qemu-system-x86_64", *arguments, cwd=directory, timeout_s=1200)
    return (directory / "console").read_text(errors="replace")
