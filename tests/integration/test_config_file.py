"""A server takes its values from the configuration file as they are written."""

from pathlib import Path

from harness.fleet import Fleet


def test_unquoted_integer_keeps_its_text_as_a_rack(loopback_fleet: Fleet, tmp_path: Path) -> None:
    (tmp_path / "fedpool.toml").write_text("[server]\nrack = 1_10\n")
    loopback_fleet.define_server("server", rack=None, config=tmp_path / "fedpool.toml")
    loopback_fleet.start_cluster()
    assert loopback_fleet.cli.list_servers()["server"]["rack"] == "1_10"
