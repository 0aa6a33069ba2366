"""The approval of a member's further machines."""

import subprocess
from collections.abc import Callable, Iterator

import pytest
from playwright.sync_api import Page, expect

from .group import Group, reserve_port, wait_until
from .test_web_page import open_page


@pytest.fixture
def start_machine(group: Group) -> Iterator[Callable[[str, str], None]]:
    machines = []

    def start_daemon(token: str, name: str) -> None:
        directory, port_lock = group.directory / f"machine-{len(machines)}", reserve_port()
        directory.mkdir()
        config = f'device_name = "{name}"\nlisten = "127.0.0.1:{port_lock.getsockname()[1]}"\n'
        (directory / "config.toml").write_text(config)
        (directory / "enrollment-token").write_text(token)
        command = [*group.nodes[0].command[:-1], str(directory), "daemon", "--enrollment-file", "--key-storage", "file"]
        machines.append((subprocess.Popen(command), port_lock))

    yield start_daemon
    for process, _ in machines:
        process.kill()
        process.wait()


def test_approval_omits_a_machine_that_asks_while_the_dialog_is_open(
    group: Group, page: Page, start_machine: Callable[[str, str], None]
) -> None:
    token = group.start_node("alice").run_json("invite", "ben", "--device-count", "4")["token"]
    ben = group.start_node("ben", token=token)
    open_page(page, ben)
    for name in ("<b>laptop", "suite"):
        start_machine(token, name)
    expect(page.locator("#banners")).to_contain_text("ask to join as yours: 2; check them in Members")
    page.get_by_role("link", name="Members").click()
    rows = page.get_by_role("region", name="Machines that ask to join as yours").get_by_role("group")
    expect(rows).to_contain_text(["<b>laptop", "london · 127.0.0.1"])
    page.get_by_role("button", name="Approve all…").click()
    start_machine(token, "late")
    wait_until(lambda: len(ben.run_json("enrollment")["machines"]) == 3)
    expect(rows).to_have_count(3)
    page.get_by_role("dialog").get_by_role("button", name="Approve", exact=True).click()
    expect(rows).to_have_count(1)
    expect(rows).to_contain_text(["late"])
    expect(page.get_by_role("group", name="ben")).to_contain_text("<b>laptop")
