"""The dashboard in headless Chromium. If SCREENSHOT_DIRECTORY is set, each test saves a screenshot there."""

import functools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from selenium.webdriver import ActionChains, Chrome, ChromeOptions
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from harness.local_cluster import LocalCluster
from harness.waiting import wait_until

RESOURCE_DIRECTORY = Path(__file__).parents[2] / "src/admin/resources"
CHROMIUM_FLAGS = (
    "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-component-update "
    "--disable-sync --disable-dev-shm-usage --no-proxy-server --window-size=1440,1200"
)


@pytest.fixture
def browser(request: pytest.FixtureRequest) -> Iterator[Chrome]:
    options = ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.arguments.extend([*CHROMIUM_FLAGS.split(), "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"])
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with Chrome(options=options, service=Service(shutil.which("chromedriver"))) as driver:
        yield driver
        if directory := os.environ.get("SCREENSHOT_DIRECTORY"):
            driver.save_screenshot(f"{directory}/{request.node.name}.png")
        assert [
            entry for entry in driver.get_log("browser") if entry["level"] == "SEVERE" and entry["source"] != "network"
        ] == []


def wait_for_text(browser: Chrome, element_id: str, text: str) -> None:
    wait_until(lambda: text in browser.find_element(By.ID, element_id).text, f"{text!r} in #{element_id}", 60)


def move_pointer(browser: Chrome, selector: str) -> ActionChains:
    """Point into the top left corner of an element."""
    corner = browser.execute_script("return document.querySelector(arguments[0]).getBoundingClientRect()", selector)
    actions = ActionChains(browser)
    actions.w3c_actions.pointer_action.move_to_location(corner["x"] + 2, corner["y"] + 2)
    return actions


def test_sign_in_refuses_a_wrong_token(cluster: LocalCluster, browser: Chrome) -> None:
    browser.get(f"http://{cluster.http_address}/")
    browser.find_element(By.ID, "token").send_keys("wrong\n")
    wait_for_text(browser, "error", "the token is not valid")
    browser.find_element(By.ID, "token").send_keys(cluster.get_read_only_token() + "\n")
    wait_for_text(browser, "summary", "8 up")
    wait_for_text(browser, "pool-note", "no pools yet")
    assert not browser.find_element(By.ID, "error").is_displayed()


def test_shows_a_failure_as_it_happens(start_cluster: Callable[..., LocalCluster], browser: Chrome) -> None:
    cluster = start_cluster(3, 3)
    cluster.create_volume("db")
    browser.get(cluster.get_dashboard_url())
    wait_for_text(browser, "pools", "healthy")
    assert "token" not in browser.current_url

    cluster.kill_processes("server-0")
    wait_for_text(browser, "health", "1 pool degraded")
    wait_for_text(browser, "pools", "2 of 3")
    wait_for_text(browser, "racks", "0/1")
    move_pointer(browser, "tr.pool").click().perform()
    wait_for_text(browser, "events", "pool created")
    move_pointer(browser, "canvas").perform()
    wait_for_text(browser, "tooltip", "server-0 (down)")


def test_shows_why_a_drain_is_blocked(start_cluster: Callable[..., LocalCluster], browser: Chrome) -> None:
    cluster = start_cluster(3, 3)
    cluster.create_volume("db")
    browser.get(cluster.get_dashboard_url())
    wait_for_text(browser, "servers", "All servers are up")
    cluster.cli.run("server", "drain", "server-1")
    wait_for_text(browser, "servers", "The drain is blocked for 1 pool. db:")


def test_sign_in_refuses_a_token_above_the_header_limit(cluster: LocalCluster, browser: Chrome) -> None:
    browser.get(f"http://{cluster.http_address}/")
    field = browser.find_element(By.ID, "token")
    browser.execute_script("arguments[0].value = 'a'.repeat(40000)", field)
    field.send_keys("\n")
    wait_for_text(browser, "error", "Cannot update")
    assert field.is_displayed()
    assert "the token is not valid" in browser.find_element(By.ID, "error").text


@pytest.mark.parametrize(
    "script",
    [
        "Object.defineProperty(document, 'hidden', {value: true}).dispatchEvent(new Event('visibilitychange'))",
        "sessionStorage.setItem('token', 'outdated')",
    ],
    ids=["hidden", "signed_out"],
)
def test_title_is_neutral_without_updates(cluster: LocalCluster, browser: Chrome, script: str) -> None:
    browser.get(cluster.get_dashboard_url())
    wait_until(lambda: browser.title.startswith("fedpool: "), "a state in the title", 60)
    browser.execute_script(script)
    wait_until(lambda: browser.title == "fedpool", "a neutral title", 30)


def test_paused_gateway_leaves_no_health_report(start_cluster: Callable[..., LocalCluster], browser: Chrome) -> None:
    cluster = start_cluster(3, 3)
    cluster.create_volume("db")
    browser.get(cluster.get_dashboard_url())
    wait_for_text(browser, "summary", "1 healthy")
    cluster.send_signal("gateway", signal.SIGSTOP)
    try:
        wait_for_text(browser, "health", "state unknown")
        assert "healthy" not in "".join(list_texts(browser, "#summary, #pools"))
        assert "may be outdated" in browser.find_element(By.ID, "error").text
    finally:
        cluster.send_signal("gateway", signal.SIGCONT)


def test_values_of_an_unreachable_pool_are_unknown(start_cluster: Callable[..., LocalCluster], browser: Chrome) -> None:
    cluster = start_cluster(5, 5)
    cluster.cli.run("pool", "create", "db", "--capacity", "1MiB", "--iops", "10", "--p99", "1s", "--copies", "1")
    cluster.kill_processes(*cluster.cli.run_json("pool", "show", "db")["members"])
    browser.get(cluster.get_dashboard_url())
    wait_for_text(browser, "pools", "0 of 1")
    cells = list_texts(browser, "tr.pool td")
    assert [cells[3], cells[7]] == ["?of 1 MiB", "?of 1 s"]
    assert cluster.cli.run_json("pool", "show", "db")["used_bytes"] is None


def test_shows_drains_and_maintenance(start_cluster: Callable[..., LocalCluster], browser: Chrome) -> None:
    cluster = start_cluster(4, 4)
    server_iops = cluster.cli.list_servers()["server-0"]["advertised"]["iops"]
    cluster.cli.run("server", "drain", "server-3")
    cluster.cli.run("server", "maintenance", "server-2", "--duration", "1h")
    browser.get(cluster.get_dashboard_url())
    wait_for_text(browser, "summary", f"0 of {3 * server_iops:,}")
    wait_for_text(browser, "servers", "Maintenance ends in")


def get_text(browser: Chrome, element_id: str) -> str:
    return browser.find_element(By.ID, element_id).text


def test_blocked_writes_are_waiting_with_a_missed_p99(
    start_cluster: Callable[..., LocalCluster], browser: Chrome
) -> None:
    cluster = start_cluster(3, 3)
    uri = cluster.create_volume("db", p99="500ms")
    browser.get(cluster.get_dashboard_url())
    command = (
        f"fio --name=load --thread --ioengine=nbd --uri={uri} --rw=randwrite --size=16m --time_based --runtime=300"
    )
    with subprocess.Popen(command.split(), stdout=subprocess.DEVNULL) as load:
        try:
            wait_until(lambda: cluster.cli.get_pool("db")["delivered"]["iops"] > 0, "writes")
            cluster.kill_processes(min(set(cluster.server_names) - {cluster.cli.get_pool("db")["manager"]}))
            wait_for_text(browser, "pools", "waiting")
            for _ in range(5):
                cells = list_texts(browser, "tr.pool td")
                assert cells[5].startswith("waiting")
                assert re.match(r"[\d.]+ s", cells[7])
                assert len(list_texts(browser, ".chart.missed")) == 1
                wait_for_refresh(browser)
            assert " waiting " in cluster.cli.run("cluster", "status")
        finally:
            load.kill()


def list_directory_voters(cluster: LocalCluster) -> list[str]:
    """Without pools, only the directory has voters."""
    path = "/api/v1/servers/{}/drain"
    return [
        name for name in cluster.server_names if json.loads(cluster.fetch_text(path.format(name)))["voter_count"] > 0
    ]


def test_outage_with_a_silent_directory_is_steadily_unavailable(
    start_cluster: Callable[..., LocalCluster], browser: Chrome
) -> None:
    cluster = start_cluster(29, 6)
    silent_names = wait_until(lambda: len(names := list_directory_voters(cluster)) == 6 and names, "6 directory voters")
    cluster.create_volume("db")
    silent_names = list(dict.fromkeys(silent_names + cluster.cli.get_pool("db")["members"] + cluster.server_names))[:22]
    browser.get(cluster.get_dashboard_url())
    wait_for_text(browser, "summary", "1 healthy")
    try:
        for name in silent_names:
            cluster.send_signal(name, signal.SIGSTOP)
        wait_for_text(browser, "health", "1 pool unavailable, directory unavailable, 22 servers down")
        for _ in range(100):
            assert get_text(browser, "health").startswith("1 pool unavailable")
            time.sleep(0.2)
        assert "Sufficient" not in get_text(browser, "summary")
        assert "\nfedpool_pool_list_outdated 1\n" in cluster.fetch_text("/metrics")
        cluster.cli.environment["FEDPOOL_JOIN"] = ",".join(
            f"127.0.0.1:{cluster.base_port + index}" for index in range(29)
        )
        assert "the pools are unknown (servers: 7 up, 22 down)" in cluster.cli.run_unchecked("cluster", "status").stderr
    finally:
        for name in silent_names:
            cluster.send_signal(name, signal.SIGCONT)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_fleet_is_unknown_if_no_server_answers(
    start_cluster: Callable[..., LocalCluster], browser: Chrome, signal_number: int
) -> None:
    cluster = start_cluster(3, 3)
    cluster.create_volume("db")
    browser.get(cluster.get_dashboard_url())
    wait_for_text(browser, "servers", "All servers are up")
    wait_for_text(browser, "repair-summary", "No data is moving")
    for name in cluster.server_names:
        cluster.send_signal(name, signal_number)
    try:
        wait_for_text(browser, "health", "state unknown")
        wait_until(lambda: list_texts(browser, "#servers .split small") == ["unknown"] * 3, "3 unknown servers")
        assert list_texts(browser, "figcaption strong") == ["?/1"] * 3
        assert get_cell_color(browser) == "44403c"
        assert get_text(browser, "repair-summary") == "Unknown"
    finally:
        if signal_number == signal.SIGSTOP:
            cluster.kill_processes(*cluster.server_names)


def get_cell_color(browser: Chrome) -> str:
    """Return the hexadecimal color of the first server in the heat map."""
    script = "return [...document.querySelector('canvas').getContext('2d').getImageData(10, 10, 1, 1).data]"
    return bytes(browser.execute_script(script)[:3]).hex()


def test_dead_servers_are_a_warning_without_pools(start_cluster: Callable[..., LocalCluster], browser: Chrome) -> None:
    cluster = start_cluster(9, 3)
    survivor = wait_until(lambda: list_directory_voters(cluster), "a directory voter")[0]
    browser.get(cluster.get_dashboard_url())
    wait_for_text(browser, "health", "healthy")
    cluster.kill_processes(*[name for name in cluster.server_names if name != survivor][1:])
    wait_for_text(browser, "health", "7 servers down")
    assert "healthy" not in browser.find_element(By.ID, "health").get_attribute("class")
    for text in (get_text(browser, "summary"), cluster.cli.run("cluster", "status")):
        assert "7 down" in text
        assert not any(word in text for word in ("healthy", "Sufficient", "can absorb"))


def test_failed_rack_hides_no_drain_or_maintenance(start_cluster: Callable[..., LocalCluster], browser: Chrome) -> None:
    cluster = start_cluster(18, 3)
    cluster.cli.run("server", "drain", "server-16", "--wait")
    cluster.cli.run("server", "maintenance", "server-17", "--duration", "1h")
    cluster.kill_processes(*cluster.server_names[::3])
    browser.get(cluster.get_dashboard_url())
    wait_for_text(browser, "server-pager", "of 8 servers")
    wait_until(
        lambda: list_texts(browser, "#servers strong")[:2] == ["server-16", "server-17"], "both on the first page"
    )
    wait_for_text(browser, "summary", "1 drained, 6 down, 1 running in maintenance")


class SyntheticApi:
    """Serves the dashboard with documents for 18,000 servers and 4,000 pools, of which 92 are degraded."""

    def __init__(self, directory: Path, status: dict, server: dict) -> None:
        shutil.copytree(RESOURCE_DIRECTORY, directory, dirs_exist_ok=True)
        self.api_directory = directory / "api/v1"
        generator = random.Random(1)
        self.servers = [
            server
            | {
                "name": f"server-{index}",
                "rack": f"rack-{index // 400}",
                "state": "down" if index // 400 == 17 else "up",
                "granted": {key: value * generator.betavariate(8, 2) for key, value in server["advertised"].items()},
            }
            for index in range(18000)
        ]
        healthy_pool = status["pools"][0] | {"state": "healthy", "warnings": []}
        self.pools = [healthy_pool | {"name": f"pool-{index}"} for index in range(4000)]
        for pool in self.pools[1200:1292]:
            pool |= {"state": "degraded", "reasons": ["<b>rack-17</b> is unreachable"]}
        self.status = status | {
            "pools": self.pools,
            "racks": status["racks"] * 15,
            "server_counts": {"up": 17600, "down": 400},
            "pool_counts": {"healthy": 3908, "degraded": 92, "unavailable": 0},
        }
        self.write_document("pools/pool-1200/events", [])
        self.write_document("pools/pool-1200/index.html", self.pools[1200])
        self.publish_documents()

    def write_document(self, name: str, document: object) -> None:
        path = self.api_directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.with_suffix(".new").write_text(json.dumps(document))
        path.with_suffix(".new").replace(path)

    def publish_documents(self) -> None:
        self.write_document("cluster", self.status)
        self.write_document("servers", self.servers)


class UncachedFileHandler(SimpleHTTPRequestHandler):
    def end_headers(self) -> None:
        self.send_header("Cache-Control", "no-store")
        if (age_path := Path(self.directory, "api/v1/age")).exists():
            self.send_header("Age", age_path.read_text())
        super().end_headers()


@pytest.fixture
def api(start_cluster: Callable[..., LocalCluster], browser: Chrome, tmp_path: Path) -> Iterator[SyntheticApi]:
    """Open the dashboard on a synthetic fleet, with the documents of a real cluster as templates."""
    cluster = start_cluster(3, 3)
    cluster.create_volume("db")
    api = SyntheticApi(tmp_path, cluster.cli.run_json("cluster", "status"), cluster.cli.list_servers()["server-0"])
    with ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(UncachedFileHandler, directory=tmp_path)) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        browser.get(f"http://127.0.0.1:{server.server_port}/#token=any")
        wait_for_text(browser, "racks", "0/400")
        wait_for_text(browser, "pools", "<b>rack-17</b> is unreachable")
        yield api
        server.shutdown()


def list_texts(browser: Chrome, selector: str) -> list[str]:
    script = "return [...document.querySelectorAll(arguments[0])].map((element) => element.textContent)"
    return browser.execute_script(script, selector)


def wait_for_refresh(browser: Chrome) -> None:
    update_time = list_texts(browser, "#update-time")
    wait_until(lambda: list_texts(browser, "#update-time") != update_time, "a refresh", 60)


def test_finds_every_pool_and_server_of_a_large_fleet(api: SyntheticApi, browser: Chrome) -> None:
    assert len(browser.find_elements(By.TAG_NAME, "canvas")) == 45
    assert browser.execute_script("return document.querySelectorAll('*').length") < 2000

    pool_filter = browser.find_element(By.ID, "pool-filter")
    pool_filter.send_keys("degraded")
    names = list_texts(browser, "tr.pool button")
    while (next_button := browser.find_element(By.CSS_SELECTOR, "#pool-pager [data-step='1']")).is_enabled():
        next_button.click()
        names += list_texts(browser, "tr.pool button")
    assert names == [pool["name"] for pool in api.pools if pool["state"] == "degraded"]

    pool_filter.clear()
    pool_filter.send_keys(" Pool-12")
    wait_for_text(browser, "pool-pager", "1 to 25 of 111 pools")
    assert list_texts(browser, "tr.pool button")[0] == "pool-12"

    wait_for_text(browser, "server-pager", "of 400 servers")
    browser.find_element(By.ID, "server-filter").send_keys("server-68")
    assert list_texts(browser, "#servers strong")[:2] == ["server-68", "server-6800"]


def test_refresh_keeps_clicks_selections_and_tooltips(api: SyntheticApi, browser: Chrome) -> None:
    move_pointer(browser, "figure:nth-child(3) canvas").perform()
    wait_for_text(browser, "tooltip", "server-800 (up)")
    api.servers[800]["state"] = "down"
    api.publish_documents()
    wait_for_text(browser, "tooltip", "server-800 (down)")

    ActionChains(browser).click_and_hold(browser.find_element(By.CSS_SELECTOR, "tr.pool button")).perform()
    wait_for_refresh(browser)
    ActionChains(browser).release().perform()
    wait_for_text(browser, "event-title", "Events of pool-1200")

    browser.execute_script("getSelection().selectAllChildren(document.querySelector('tr.reason td'))")
    api.pools[0]["state"] = "unavailable"
    api.publish_documents()
    wait_for_text(browser, "pools", "unavailable")
    assert browser.execute_script("return getSelection().toString()") == "<b>rack-17</b> is unreachable"


def test_long_name_leaves_the_p99_in_view(api: SyntheticApi, browser: Chrome) -> None:
    browser.set_window_size(1280, 1600)
    api.pools[0] |= {"name": "w" * 63, "state": "unavailable"}
    api.publish_documents()
    wait_for_text(browser, "pools", "unavailable")
    assert (
        browser.execute_script(
            "const box = document.querySelector('.scroll'); return box.scrollWidth - box.clientWidth"
        )
        == 0
    )


def test_names_with_a_long_common_prefix_are_shown_whole(api: SyntheticApi, browser: Chrome) -> None:
    for server in api.servers:
        server["rack"] = f"frankfurt-dc2-row14-{server['rack']}"
    for pool in api.pools:
        pool["name"] = f"customer-with-a-long-name-in-frankfurt-production-{pool['name']}"
    api.publish_documents()
    wait_for_text(browser, "racks", "frankfurt-dc2-row14-rack-44")
    wait_for_text(browser, "pools", "production-pool-1200")
    script = "return [...document.querySelectorAll(arguments[0])].map((box) => box.scrollWidth - box.clientWidth)"
    assert browser.execute_script(script, "figcaption span, tr.pool button") == [0] * (45 + 25)


def test_old_status_shows_its_age_and_no_health(api: SyntheticApi, browser: Chrome) -> None:
    api.write_document("age", 30)
    wait_for_text(browser, "update-time", "30 s old")
    wait_for_text(browser, "health", "state unknown")
    assert "healthy" not in get_text(browser, "summary") + get_text(browser, "pools")


def test_outage_of_the_api_is_an_unknown_state_and_a_gap(api: SyntheticApi, browser: Chrome) -> None:
    (api.api_directory / "cluster").unlink()
    wait_for_text(browser, "health", "state unknown")
    assert set(list_texts(browser, "tr.pool .badge")) == {"unknown"}
    api.publish_documents()
    wait_for_text(browser, "health", "92 pools degraded")
    chart = browser.find_element(By.CSS_SELECTOR, ".chart")
    assert len(chart.find_elements(By.TAG_NAME, "polyline")) >= 2


def test_counts_servers_without_the_directory(api: SyntheticApi, browser: Chrome) -> None:
    (api.api_directory / "cluster").unlink()
    api.servers[0]["state"] = "down"
    api.write_document("servers", api.servers)
    wait_for_text(browser, "summary", "401 down")
    assert "healthy" not in browser.find_element(By.ID, "summary").text


def test_unreadable_events_affect_only_their_card(api: SyntheticApi, browser: Chrome) -> None:
    (api.api_directory / "pools/pool-1200/events").unlink()
    browser.find_element(By.CSS_SELECTOR, "tr.pool button").click()
    wait_for_text(browser, "events", "Cannot read the events")
    assert not browser.find_element(By.ID, "error").is_displayed()
