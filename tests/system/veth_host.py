"""A network namespace with one end of a veth pair."""

from dataclasses import dataclass

from harness import run_command


@dataclass
class VethHost:
    pid: int
    command_prefix: list[str]
    interface: str
    address: str
    transport: str

    def connect_to(self, peer: "VethHost") -> None:
        arguments = f"link add name {self.interface} type veth peer name {peer.interface}".split()
        run_command(*self.command_prefix, "ip", *arguments, "netns", peer.pid)
        self.configure_interface()
        peer.configure_interface()

    def configure_interface(self) -> None:
        flags = ["nodad"] if self.transport == "UDPv6" else []
        arguments = ["replace", f"{self.address}/24", "dev", self.interface, *flags]
        run_command(*self.command_prefix, "ip", "address", *arguments)
        run_command(*self.command_prefix, "ip", "link", "set", self.interface, "up")
