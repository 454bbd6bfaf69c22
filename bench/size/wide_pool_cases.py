"""The cases whose cost could grow with the shards and volumes of a pool."""

import select
import signal
import time
from collections.abc import Callable

import nbd

from harness.waiting import wait_until
from size.suite import MIB, Figure, Suite
from size.wide_pool import POOL_NAME, REQUEST_RATE, WidePool, run_wide_pool

SAMPLE_COUNT = 20
# CPU time on a shared host varies by about this factor.
MAX_CREATION_COST_RATIO = 1.5


def measure_volume_creation(pool: WidePool) -> list[Figure]:
    manager = pool.get_manager_name()

    def measure_cpu_ms(total_count: int) -> float:
        pool.create_volumes(total_count - SAMPLE_COUNT)
        start_seconds = pool.fleet.read_cpu_seconds(manager)
        pool.create_volumes(total_count)
        return 1e3 * (pool.fleet.read_cpu_seconds(manager) - start_seconds) / SAMPLE_COUNT

    time.sleep(2)  # The manager places the standbys.
    first_ms, last_ms = measure_cpu_ms(1 + SAMPLE_COUNT), measure_cpu_ms(pool.max_volume_count)
    return [
        Figure("first_manager_cpu_ms", first_ms),
        Figure("last_manager_cpu_ms", last_ms, MAX_CREATION_COST_RATIO * first_ms),
        Figure("manager_memory_mib", pool.fleet.read_peak_memory_bytes(manager) / MIB, 64),
    ]


def measure_first_requests(pool: WidePool) -> list[Figure]:
    """The gateway connects to every server and fences every shard."""
    with pool.tenant.run_load(REQUEST_RATE):
        time.sleep(3)
    return [Figure("longest_request_ms", pool.tenant.longest_request_ms, 20)]


def connect_all(uris: list[str]) -> list[nbd.NBD]:
    """Run all handshakes concurrently. Raise nbd.Error if one fails."""
    connections = [nbd.NBD() for _ in uris]
    pending: dict[int, nbd.NBD] = {}
    poller = select.poll()
    for connection, uri in zip(connections, uris, strict=True):
        connection.aio_connect_uri(uri)
        connection.poll(0)
        pending[connection.aio_get_fd()] = connection
        poller.register(connection.aio_get_fd(), select.POLLIN)
    while pending := {descriptor: entry for descriptor, entry in pending.items() if not entry.aio_is_ready()}:
        for descriptor, _ in poller.poll():
            pending[descriptor].poll(0)
    return connections


def make_attach_case(gateway_count: int) -> Callable[[WidePool], list[Figure]]:
    def measure_attaches(pool: WidePool) -> list[Figure]:
        fleet, manager = pool.fleet, pool.get_manager_name()
        pool.create_volumes(pool.max_volume_count)
        gateways = ["gateway", *(f"gateway-{index}" for index in range(1, gateway_count))]
        for name in gateways[1:]:
            fleet.add_gateway(name, threads=1)
        uris = [fleet.get_uri(name, gateways[index % gateway_count]) for index, name in enumerate(pool.export_names)]
        with pool.tenant.run_load(REQUEST_RATE):
            start_time = time.monotonic()
            connect_all(2 * uris)
            duration_s = time.monotonic() - start_time
            time.sleep(max(0, 10 - duration_s))  # Completes one window.
        fleet.kill_processes(*gateways[1:])
        return [
            Figure("duration_s", duration_s, 5),
            Figure("missed_window_count", pool.tenant.missed_window_count, 0),
            Figure("longest_request_ms", pool.tenant.longest_request_ms),
            Figure("manager_change_count", int(pool.get_manager_name() != manager), 0),
        ]

    return measure_attaches


def measure_silent_rack(pool: WidePool, warm_up_s: float = 2) -> list[Figure]:
    """The rack includes the manager, and stays silent until the repairs have started."""
    names = pool.list_rack_servers(pool.fleet.list_server_names().index(pool.get_manager_name()))
    with pool.tenant.run_load(REQUEST_RATE):
        time.sleep(warm_up_s)
        for signal_number, duration_s in ((signal.SIGSTOP, 15), (signal.SIGCONT, 5)):
            for name in names:
                pool.fleet.send_signal(signal_number, name)
            time.sleep(duration_s)
    return [Figure("longest_request_ms", pool.tenant.longest_request_ms, 100), Figure("p99_ms", pool.tenant.p99_ms)]


def measure_rack_removal(pool: WidePool) -> list[Figure]:
    """Kill and remove a rack without the manager, and wait until every shard has its copies again."""
    fleet, manager = pool.fleet, pool.get_manager_name()
    names = pool.list_rack_servers(fleet.list_server_names().index(manager) + 1)

    def is_repaired() -> bool:
        status = fleet.cli.get_pool(POOL_NAME)
        return status["move_count"] == 0 and status["min_copy_count"] == 3 and not set(status["members"]) & set(names)

    with pool.tenant.run_load(REQUEST_RATE):
        fleet.kill_processes(*names)
        start_time = time.monotonic()
        wait_until(lambda: fleet.cli.run("server", "remove", *names), "the removal of a rack")
        wait_until(is_repaired, "the repair of a rack")
        duration_s = time.monotonic() - start_time
    return [
        Figure("longest_request_ms", pool.tenant.longest_request_ms, 100),
        Figure("repaired_after_s", duration_s),
        Figure("manager_change_count", int(pool.get_manager_name() != manager), 0),
        Figure("longest_step_cpu_ms", fleet.read_longest_step_cpu_ms(), 1),
    ]


SUITE = Suite(
    run_wide_pool,
    {
        "volume_creation": measure_volume_creation,
        "first_requests": measure_first_requests,
        "attach_one_gateway": make_attach_case(1),
        "attach_50_gateways": make_attach_case(50),
        "silent_rack": measure_silent_rack,
        "silent_rack_after_attachment": lambda pool: measure_silent_rack(pool, warm_up_s=0),
        "rack_removal": measure_rack_removal,
    },
)
