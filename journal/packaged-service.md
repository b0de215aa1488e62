# Running the packaged service

## Problem

Version 0.1.0 checked its unit only with `systemd-analyze`. The unit, the udev rule and the
maintainer scripts had never run.

## Options

| Option | Result |
|---|---|
| A systemd container | Not built. It shares the host's kernel, which has no PHC, so the udev rule and `DeviceAllow` would stay untested |
| A Debian 12 machine under QEMU's software emulation | Chosen. Two emulated e1000e interfaces give `/dev/ptp0` and `/dev/ptp1` from the real driver. It needs no KVM, and its clock is its own |

The image takes 84 to 114 s to build, and the two boots about 250 s (`run`, one core of a loaded
32-vCPU EPYC machine). The test starts a radio on hardware timestamps and reads its page as another
user. All locks use software timestamps, so this is no test of timing hardware.

## Findings in 0.1.0

| Finding | Change |
|---|---|
| `systemctl start` succeeded with a missing or invalid configuration | `Type=notify`, and no `ConditionPathExists` |
| After a purge, the unit stayed loaded, and its link and `/run/synctree` remained | `postrm` removes both and reloads systemd |
| The manual's command made a key file that only root could read (found by reading) | It installs the file for the group `synctree` |
| `synctreectl --config` loaded the whole configuration, so it failed without access to the key file (found by reading) | It reads only `paths.control_socket` |

The sandbox, the udev rule, reload, the chronyd override and the restart in holdover worked
unchanged. At boot, the daemon can start before its interface exists; `Restart=on-failure` recovers.

`ExecStartPre=synctreectl check-config` would also fail the start. It misses a port in use or an
absent interface, and `RestartPreventExitStatus` does not apply to it.

## Mistakes

- The first image did not boot, because its initramfs lacked the virtio disk driver.
- The test script first waited for `multi-user.target`, which was waiting for the script.

## Upgrade from 0.1.0

`SYNCTREE_PREVIOUS_PACKAGES=DIR ./run test system` installs older packages first. With those of
0.1.0, the new `synctreectl` and `libsynctree` read the old daemon, and the new daemon continued its
page in holdover. Separately, chains of four daemons of alternating versions locked, and again after
each swapped its version: signed and unsigned, with both exchanges (`run`, loopback).
