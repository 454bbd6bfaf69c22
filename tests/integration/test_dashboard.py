"""The dashboard in headless Chromium. If SCREENSHOT_DIRECTORY is set, each test saves a screenshot there."""

import functools
import json
import os
import random
import shutil
import threading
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
    """Point into the top left corner of an element, by coordinates, because each refresh replaces the element."""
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


def write_large_fleet(cluster: LocalCluster, api_directory: Path) -> None:
    """Write synthetic API documents for 18,000 servers and 4,000 pools, with those of `cluster` as templates."""
    cluster.create_volume("db")
    status, server = cluster.cli.run_json("cluster", "status"), cluster.cli.list_servers()["server-0"]
    generator = random.Random(1)
    servers = [
        server
        | {
            "name": f"server-{index}",
            "rack": f"rack-{index // 400}",
            "state": "down" if index // 400 == 17 else "up",
            "granted": {key: value * generator.betavariate(8, 2) for key, value in server["advertised"].items()},
        }
        for index in range(18000)
    ]
    status["pools"] = [status["pools"][0] | {"name": f"pool-{index}", "state": "healthy"} for index in range(4000)]
    status["pools"][1234] |= {"state": "degraded", "reasons": ["<b>rack-17</b> is unreachable"]}
    status |= {
        "racks": status["racks"] * 15,
        "server_counts": {"up": 17600, "down": 400},
        "pool_counts": {"healthy": 3999, "degraded": 1},
    }
    api_directory.mkdir(parents=True)
    (api_directory / "cluster").write_text(json.dumps(status))
    (api_directory / "servers").write_text(json.dumps(servers))


def test_page_size_is_bounded_with_18000_servers(
    start_cluster: Callable[..., LocalCluster], browser: Chrome, tmp_path: Path
) -> None:
    shutil.copytree(RESOURCE_DIRECTORY, tmp_path, dirs_exist_ok=True)
    write_large_fleet(start_cluster(3, 3), tmp_path / "api/v1")
    with ThreadingHTTPServer(
        ("127.0.0.1", 0), functools.partial(SimpleHTTPRequestHandler, directory=tmp_path)
    ) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        browser.get(f"http://127.0.0.1:{server.server_port}/#token=any")
        wait_for_text(browser, "racks", "0/400")
        wait_for_text(browser, "pools", "<b>rack-17</b> is unreachable")
        assert len(browser.find_elements(By.TAG_NAME, "canvas")) == 45
        assert browser.execute_script("return document.querySelectorAll('*').length") < 2000
        browser.find_element(By.ID, "pool-filter").send_keys("pool-399")
        wait_for_text(browser, "pool-note", "11 of 4,000 pools")
        move_pointer(browser, "figure:nth-child(3) canvas").perform()
        wait_for_text(browser, "tooltip", "server-800 (up)")
        server.shutdown()
