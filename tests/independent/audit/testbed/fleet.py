"""Makes and installs the daemons' configurations with synctree-fleet, as an operator does."""

import shlex
import shutil
import subprocess
from dataclasses import dataclass, field
from pathlib import Path

from ..deployment import FIRST_IDENTITY
from .oscillator import MAX_DRIFT_PPB_PER_S, MAX_OFFSET_PPB, MAX_WANDER_PPB
from .topology import LOAD_NETWORK, PHASE_BUDGET_NS, Host

# The load generator asks for over twice this rate.
MAX_EXCHANGE_RATE_HZ = 4000
CLASSES = f"""timestamping = "kernel"
phase_budget_ns = {PHASE_BUDGET_NS}
[oscillator.reference]
declared = {{ max_offset_ppb = 10, max_drift_ppb_per_s = 0, max_wander_ppb = 2 }}
[oscillator.crystal.declared]
max_offset_ppb = {MAX_OFFSET_PPB}
max_drift_ppb_per_s = {MAX_DRIFT_PPB_PER_S}
max_wander_ppb = {MAX_WANDER_PPB}
[link.veth]
[settings.grandmaster]
reference.source = "system_clock"
"""
SERVER_SETTINGS = f"""server.max_exchange_rate_hz = {MAX_EXCHANGE_RATE_HZ}
server.allowed_networks = ["{LOAD_NETWORK}"]
authentication.network = [{{ clients = ["{LOAD_NETWORK}"], authentication = false }}]
"""
# The schedule starts each stopped daemon, so the action `restart` only installs the files.
INSTALL_COMMAND = """set -e; cd "nodes/$SYNCTREE_NODE"
install -m600 "$SYNCTREE_KEY_FILE" new; mv new sa.cfg
install -m600 "$SYNCTREE_CONFIG" new; mv new synctreed.toml
{control} --config synctreed.toml reload || test "$SYNCTREE_ACTION" = restart"""


def get_page_path(host: Host) -> Path:
    return Path(f"/run/{host.name}.clock")


@dataclass
class Fleet:
    hosts: list[Host]
    directory: Path
    program_directory: Path
    correction_limits_ppm: dict[int, int] = field(default_factory=dict)

    def format_row(self, host: Host) -> str:
        parents = " ".join(self.hosts[index].name for index in host.parents)
        if host.role == "ptp4l_ethernet":
            return f"{host.name},radio,{host.format_mac_address()},{parents},,veth,,yes,eth1"
        if host.role == "ptp4l_grandmaster":
            return f"{host.name},grandmaster,{host.format_mac_address()},,reference,,,yes,,eth2"
        if host.role == "ptp4l":
            return f"{host.name},radio,{host.address},{parents},,veth,,yes,"
        neighbors = " ".join(self.hosts[index].name for index in host.neighbors)
        classes = f"crystal,{host.name}" if parents else "reference,"
        return f"{host.name},{host.role},{host.address},{parents},{classes},{neighbors},,"

    def format_settings(self, host: Host) -> str:
        text = f"[settings.node.{host.name}]\n"
        if not host.is_daemon:
            return text + 'third_party = { timescale = "utc", authentication = false }\n'
        text += f'clock_identity = "{FIRST_IDENTITY + host.index:016x}"\n'
        text += 'network.interface = "eth0"\npaths.state_file = "disk/state.json"\n'
        text += f'paths.clock_page = "{get_page_path(host)}"\n'
        text += f'paths.control_socket = "/run/{host.name}.sock"\n'
        text += SERVER_SETTINGS * (host.role == "relay" and not host.starts_old)
        text += f"[link.{host.name}]\n"
        if host.index in self.correction_limits_ppm:
            text += (
                f"declared.max_correction_error_ppm = {self.correction_limits_ppm[host.index]}\n"
            )
        return text

    def run_tool(self, *arguments: str) -> int:
        with (self.directory / "fleet.log").open("a") as log:
            print("$", *arguments[:2], file=log, flush=True)
            command = [str(self.program_directory / "synctree-fleet"), *arguments]
            return subprocess.run(command, cwd=self.directory, stdout=log, stderr=log).returncode

    def run_plan(self, *options: str) -> None:
        header = "name,role,address,parents,oscillator,link,neighbors,third_party,parent_interface"
        rows = [f"{header},client_interface", *map(self.format_row, self.hosts)]
        (self.directory / "inventory.csv").write_text("\n".join(rows))
        settings = "".join(map(self.format_settings, self.hosts))
        (self.directory / "classes.toml").write_text(CLASSES + settings)
        arguments = "plan inventory.csv --classes classes.toml --output plan".split()
        # Status 1 reports findings, such as a radio with one parent.
        if (status := self.run_tool(*arguments, *options)) > 1:
            raise ChildProcessError(f"synctree-fleet plan exited with {status}; see fleet.log")

    def run_apply(self) -> int:
        control = shlex.quote(str(self.program_directory / "synctreectl"))
        return self.run_tool("apply", "plan", "--command", INSTALL_COMMAND.format(control=control))

    def get_config_path(self, host: Host) -> Path:
        return self.directory / "nodes" / host.name / "synctreed.toml"

    def install_files(self, host: Host) -> None:
        """Installs the planned configuration and the shared key, without `apply`."""
        config_path = self.get_config_path(host)
        (config_path.parent / "disk").mkdir(parents=True, exist_ok=True)
        shutil.copy(self.directory / f"plan/configs/{host.name}.toml", config_path)
        shutil.copy(self.directory / "plan/configs/sa.cfg", config_path.parent)
