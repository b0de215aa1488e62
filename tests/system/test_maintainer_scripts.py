"""The package's maintainer scripts and preset, on private copies of /etc, /run and /var."""

import os

import pytest

from harness import SOURCE_DIRECTORY, SYNCTREECTL, run_command

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the scripts create and become a user")

PREPARE_SYSTEM = """
mount -t tmpfs -o mode=755 none /run
cp -r "$1" /run/packaging
install -D "$2" /run/bin/synctreectl
cp -a /etc /run/etc
mount --bind /run/etc /etc
mount -t tmpfs -o mode=755 none /var
mkdir -p /var/lib /var/log /etc/synctree
PATH=/run/bin:/usr/sbin:/usr/bin
cd /run/packaging/debian/synctree
"""


def run_in_private_system(script):
    command = ["unshare", "--mount", "sh", "-ec", PREPARE_SYSTEM + script, "sh"]
    return run_command(*command, SOURCE_DIRECTORY / "packaging", SYNCTREECTL, umask=0o022)


def test_installation_uses_existing_accounts_and_creates_the_state_directory():
    result = run_in_private_system(
        """
        groupadd -f synctree-readers
        groupadd -f synctree
        sh postinst configure
        sh postinst configure
        stat --format '%U %G' /var/lib/synctree"""
    )
    assert result.stdout == "synctree synctree\n"


@pytest.mark.parametrize("group", ["root", "synctree"])
def test_installation_warns_of_a_key_that_the_daemon_cannot_read(group):
    result = run_in_private_system(
        rf"""
        sh postinst configure
        printf '[security_association]\nspp 0\n1 SHA256-128 HEX:{"12" * 32}' |
          install -m640 -g {group} /dev/stdin /etc/synctree/sa.cfg
        echo 'role = "radio"
          parent = [{{ address = "192.0.2.1" }}]
          authentication = {{ sa_file = "sa.cfg", spp = 0, active_key_id = 1 }}
          ' >/etc/synctree/synctreed.toml
        sh postinst configure"""
    )
    assert ("WARNING" in result.stderr) == (group == "root")


def test_purge_empties_a_mounted_state_directory_and_removes_every_unit_link():
    result = run_in_private_system(
        """
        mount --mkdir -t tmpfs none /var/lib/synctree
        touch /var/lib/synctree/state.json
        mkdir -p /etc/systemd/system/multi-user.target.wants
        ln -sf /run/packaging/*.service /etc/systemd/system/multi-user.target.wants
        sh ../synctree-fleet/postrm purge
        sh postrm purge
        find /var/lib/synctree /etc/systemd -name state.json -o -name 'synctree*' -type l"""
    )
    assert result.stdout == ""


def test_presets_enable_no_feeder():
    result = run_in_private_system(
        """
        install -Dm644 -t /run/image/lib/systemd/system /run/packaging/*.service
        install -Dm644 -t /run/image/lib/systemd/system-preset /run/packaging/*.preset
        systemctl --root=/run/image preset-all
        ls /run/image/etc/systemd/system/multi-user.target.wants"""
    )
    assert result.stdout == "synctreed.service\n"
