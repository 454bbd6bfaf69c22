"""The machines on which the processes of a fleet run."""

import shlex
import shutil
import subprocess
import uuid
from pathlib import Path

from harness.directories import MEMORY_DIRECTORY
from harness.network import Network


class Host:
    """The machine that runs the harness. Simulated hosts override its methods."""

    def __init__(self, address: str, system_directory: Path) -> None:
        self.address = address
        # Stands for the system disk: it survives a reboot, and no copy of a data directory includes it.
        self.system_directory = system_directory
        self.host_record_directory = system_directory / "fedpool-host"
        system_directory.mkdir(parents=True)

    def get_command_prefix(self) -> list[str]:
        """Return the words that make a command run on this host. They keep the command's process ID."""
        return []

    def run_command(self, *arguments: object) -> str:
        command = [*self.get_command_prefix(), *map(str, arguments)]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout

    def cut_power(self) -> None:
        raise NotImplementedError("a power loss requires a fleet with has_simulated_hosts=True")


class SimulatedHost(Host):
    """Has its own network namespace, /dev/shm, boot ID, machine ID and host name. Requires root.

    A change of an attribute applies to the processes that start afterwards.
    """

    def __init__(self, network: Network, name: str, system_directory: Path, shared_directory: Path) -> None:
        """shared_directory has the same path on every host, even if it is below /dev/shm."""
        super().__init__(network.allocate_address(), system_directory)
        self.name = name
        # By mount point: the file or directory that the processes of this host see there.
        self.mounts = {
            Path("/etc/machine-id"): system_directory / "machine-id",
            Path("/proc/sys/kernel/random/boot_id"): system_directory / "boot_id",
        }
        self.memory_directory = system_directory / "shm"
        self._network = network
        self._shared_directory = shared_directory
        (system_directory / "machine-id").write_text(f"{uuid.uuid4().hex}\n")
        self._boot_host()

    def get_command_prefix(self) -> list[str]:
        """Also boots the host if it has no power."""
        self._boot_host()
        commands: list[list[object]] = [["hostname", self.name]]
        # A container may lack /etc/machine-id. Its hosts then differ by name.
        commands += [["mount", "--bind", source, target] for target, source in self.mounts.items() if target.exists()]
        if self._shared_directory.is_relative_to(MEMORY_DIRECTORY):
            target = self.memory_directory / self._shared_directory.relative_to(MEMORY_DIRECTORY)
            target.mkdir(parents=True, exist_ok=True)
            commands.append(["mount", "--rbind", self._shared_directory, target])
        commands.append(["mount", "--rbind", self.memory_directory, MEMORY_DIRECTORY])
        script = "".join(f"{shlex.join(map(str, command))} && " for command in commands) + 'exec "$@"'
        namespace_path = self._network.get_namespace_path(self.address)
        return ["nsenter", f"--net={namespace_path}", "unshare", "--mount", "--uts", "sh", "-c", script, "sh"]

    def cut_power(self) -> None:
        """Discard the connections and the shared memory. The caller kills the processes."""
        self._network.detach_host(self.address)
        shutil.rmtree(self.memory_directory, ignore_errors=True)

    def _boot_host(self) -> None:
        self._network.attach_host(self.address)
        if not self.memory_directory.exists():
            self.memory_directory.mkdir()
            (self.system_directory / "boot_id").write_text(f"{uuid.uuid4()}\n")
