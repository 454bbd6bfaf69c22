"""Applies faults one after another, and requires the cluster to recover from each."""

import os
import random
import time
from collections.abc import Callable, Sequence

import pytest

from harness.waiting import wait_until
from history.cluster import HistoryDeployment
from history.faults import FAULT_NAMES, Faults, Impact
from scenario.monitor import Monitor
from scenario.report import check_local_processes

MAX_STATUS_AGE_S = 2
# The longest exceeds the grace period, after which the data of a silent server is copied.
FAULT_DURATIONS_S = [0.5, 2, 4, 9]
FIRST_SEED = int(os.environ.get("FEDPOOL_FIRST_SEED", "1"))

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces require root")


def shuffle_fault_names(seed: int) -> list[str]:
    return random.Random(seed).sample(FAULT_NAMES, len(FAULT_NAMES))


def log_progress(message: str) -> None:
    print(time.strftime("%T", time.gmtime()), message, flush=True)


def wait_for_recovery(deployment: HistoryDeployment) -> None:
    def list_problems() -> list[str]:
        exit_codes = {name: node.process.poll() for name, node in deployment.fleet.nodes.items() if node.process}
        assert set(exit_codes.values()) == {None}, f"a process has exited: {exit_codes}"
        pools, servers = deployment.cli.list_pools(), deployment.cli.list_servers()
        return [
            *(
                f"{name} is not listed"
                for name in {*deployment.scenario.pools, *deployment.servers} - {*pools, *servers}
            ),
            *(f"{name} is {server['state']}" for name, server in servers.items() if server["state"] != "up"),
            *(f"{name}: {pool['reasons']}" for name, pool in pools.items() if pool["state"] != "healthy"),
            *(text for pool in pools.values() for text in pool["warnings"] if "block their reads" in text),
        ]

    time.sleep(MAX_STATUS_AGE_S)
    try:
        wait_until(lambda: not list_problems(), "recovery")
    except TimeoutError as error:
        error.add_note("\n".join(list_problems()))
        raise


def apply_faults(
    deployment: HistoryDeployment, fault_names: Sequence[str], check_impact: Callable[[Impact], None]
) -> None:
    """Call check_impact during each fault, and with an empty impact after each recovery.

    A fault lasts until check_impact returns, so a stalled host delays a check but cannot make it pass.
    """
    faults = Faults(deployment)
    generator = random.Random(deployment.scenario.seed)
    monitor = Monitor(deployment.scenario, deployment)
    monitor.start_polling()
    try:
        for name in fault_names:
            log_progress(f"{name} (load average {os.getloadavg()[0]:.0f})")
            with getattr(faults, name)() as impact:
                end_time = time.monotonic() + generator.choice(FAULT_DURATIONS_S)
                check_impact(impact)
                time.sleep(max(0, end_time - time.monotonic()))
            log_progress("  fault ended")
            wait_for_recovery(deployment)
            check_impact(Impact())
    finally:
        monitor.stop_polling()
    # Status queries may fail, because some faults stop every server.
    failures = [failure for failure in monitor.failures if "CommandError" not in failure]
    failures.extend(check_local_processes(deployment))
    assert not failures, failures
