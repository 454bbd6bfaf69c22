"""Histories under reboots, old disks, removals, recoveries, full disks and closed connections."""

from pathlib import Path

import pytest

from harness.fleet import run_fleet
from history.host_schedule import Schedule, Topology
from history.schedule import FIRST_SEED, requires_root

REBOOT_FAULTS = [
    "power_cycle_site",
    "power_cycle_site_without_rack",
    "power_cycle_site_with_old_disk",
    "reboot_with_old_disk_beside_outdated_rack",
    "reboot_rack_while_rack_is_absent",
]
REMOVAL_FAULTS = ["remove_partitioned_racks", "remove_partitioned_members"]
RECOVERY_FAULTS = ["destroy_racks", "destroy_racks_beside_outdated_rack", "destroy_racks_during_power_cycle"]
GATEWAY_FAULTS = ["kill_gateways", "kill_gateways_while_rack_is_absent", "kill_gateways_behind_partition"]
TOPOLOGIES = {
    "reboot3": Topology(3, 1, [2, 3], REBOOT_FAULTS),
    "reboot5": Topology(5, 1, [2, 3], REBOOT_FAULTS),
    "trust3": Topology(3, 1, [2, 3], REBOOT_FAULTS, trusts_host_record=True),
    "trust5": Topology(5, 1, [2, 3], REBOOT_FAULTS, trusts_host_record=True),
    "overlap4": Topology(4, 1, [2, 3], ["overlap_reboots"]),
    "overlap_trust": Topology(4, 1, [2, 3], ["overlap_reboots"], trusts_host_record=True),
    "removal": Topology(5, 2, [2, 3], REMOVAL_FAULTS),
    "removal_majority": Topology(3, 3, [2, 3], ["remove_partitioned_majority"]),
    "recovery2": Topology(2, 2, [2], RECOVERY_FAULTS),
    "recovery6": Topology(6, 1, [5], RECOVERY_FAULTS),
    "recovery3": Topology(3, 2, [3], RECOVERY_FAULTS),
    "recovery5": Topology(5, 1, [3, 3], RECOVERY_FAULTS),
    "full": Topology(4, 1, [3, 3], GATEWAY_FAULTS, has_full_disks=True),
}


@requires_root
@pytest.mark.slow
@pytest.mark.parametrize("topology_name", TOPOLOGIES)
def test_host_history(binary: Path, tmp_path: Path, topology_name: str) -> None:
    with run_fleet(binary, has_simulated_hosts=True, log_directory=tmp_path) as fleet:
        schedule = Schedule(fleet, TOPOLOGIES[topology_name], FIRST_SEED)
        schedule.start_cluster()
        schedule.run_faults()
