"""Samples what a host's processors, network and memory do."""

import os
import threading
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

INTERVAL_S = 2
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
TICKS_PER_S = os.sysconf("SC_CLK_TCK")

Sample = dict[str, float]


def read_host_counters() -> Sample:
    """Times are cumulative seconds. connection_count and available_memory_mib are current values."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    sample: Sample = {state: int(count) / TICKS_PER_S for state, count in zip(CPU_STATES, ticks, strict=False)}
    # The time during which at least one runnable thread had no processor.
    sample["cpu_pressure"] = int(Path("/proc/pressure/cpu").read_text().split()[4].removeprefix("total=")) / 1e6
    interfaces = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    # A tunnel's packets also cross the interface below it.
    sample["sent_bytes"] = max((int(fields[9]) for fields in interfaces if fields[0] != "lo"), default=0)
    names, values = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")
    )
    tcp = dict(zip(names, values, strict=True))
    for key, name in (
        ("connection_count", "CurrEstab"),
        ("connect_count", "ActiveOpens"),
        ("segment_count", "OutSegs"),
        ("retransmit_count", "RetransSegs"),
    ):
        sample[key] = int(tcp[name])
    sample["available_memory_mib"] = int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]) >> 10
    return sample


class HostSampler:
    """Adds to each sample the cumulative processor time of each role's processes, as ROLE_cpu."""

    def __init__(self) -> None:
        self.samples: list[Sample] = []
        self._roles: dict[int, str] = {}
        self._cpu_s: dict[int, float] = {}
        threading.Thread(target=self._sample_forever, daemon=True).start()

    def add_process(self, process_id: int, role: str) -> None:
        self._roles[process_id] = role

    def _sample_forever(self) -> None:
        while True:
            totals: defaultdict[str, float] = defaultdict(float)
            for process_id, role in list(self._roles.items()):
                with suppress(OSError):  # An ended process keeps its last value.
                    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
                    self._cpu_s[process_id] = (int(fields[11]) + int(fields[12])) / TICKS_PER_S
                totals[f"{role}_cpu"] += self._cpu_s.get(process_id, 0)
            sample = {"time": time.time(), **read_host_counters(), **totals}
            self.samples.append({key: round(value, 2) for key, value in sample.items()})
            time.sleep(INTERVAL_S)
