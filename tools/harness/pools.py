"""Creates pools, and waits for their state."""

from harness.cli import Cli, CommandError, JsonObject
from harness.waiting import DEFAULT_TIMEOUT_S, wait_until


def create_volume(
    cli: Cli, pool_name: str, size: str = "64MiB", *, copies: int = 3, iops: int = 300, p99: str = "5s"
) -> str:
    """Create a pool with the single volume "disk", and return its export name.

    The default p99 keeps the state of the pool independent of the load on the host.
    """
    cli.run("pool", "create", pool_name, f"--capacity={size}", f"--iops={iops}", f"--p99={p99}", f"--copies={copies}")
    cli.run("volume", "create", f"{pool_name}/disk", f"--size={size}")
    return f"{pool_name}/disk"


def wait_for_healthy_pool(
    cli: Cli, pool_name: str, *excluded_servers: str, timeout_s: float = DEFAULT_TIMEOUT_S
) -> JsonObject:
    """Return the status of the pool once it is healthy and has no replica on excluded_servers."""

    def get_healthy_pool() -> JsonObject:
        pool = cli.get_pool(pool_name)
        if pool["state"] != "healthy" or set(pool["members"]) & set(excluded_servers):
            raise CommandError(f"state={pool['state']}, members={pool['members']}, reasons={pool['reasons']}")
        return pool

    return wait_until(get_healthy_pool, f"pool {pool_name} to be healthy without {excluded_servers}", timeout_s)


def wait_for_pool_state(cli: Cli, pool_name: str, *states: str, timeout_s: float = DEFAULT_TIMEOUT_S) -> JsonObject:
    """Return the status of the pool once it has one of `states`."""

    def get_pool_in_state() -> JsonObject:
        pool = cli.get_pool(pool_name)
        if pool["state"] not in states:
            raise CommandError(f"state={pool['state']}, reasons={pool['reasons']}")
        return pool

    return wait_until(get_pool_in_state, f"pool {pool_name} to be {' or '.join(states)}", timeout_s)


def recover_cluster(cli: Cli, is_required: bool = True) -> JsonObject:
    """Plan and confirm `cluster recover`, and return the plan. If `is_required`, wait until it is not empty."""

    def execute_plan() -> JsonObject | None:
        plan: JsonObject = cli.run_json("cluster", "recover")
        if plan["plan_id"]:
            cli.run("cluster", "recover", "--confirm", plan["plan_id"])
        return plan if plan["plan_id"] or not is_required else None

    return wait_until(execute_plan, "cluster recover")
