"""The Fleet view, and the delivery of a file by name."""

import re
from typing import Any

from playwright.sync_api import Locator, Page, expect

from .group import Group, wait_until
from .test_web_page import open_page, press_keys, replace_text


def get_device_rows(page: Page) -> Locator:
    return page.get_by_role("region", name="Devices").get_by_role("group")


def build_devices(device_count: int, **fields: Any) -> list[dict[str, Any]]:
    """Each of `fields` is a list of values, through which the devices cycle."""
    return [
        {"device_id": f"{index:04x}" * 16, "name": f"suite-{index}", "member": f"editor {index // 3}", "site": "london"}
        | {key: values[index % len(values)] for key, values in fields.items()}
        for index in range(device_count)
    ]


def test_fleet_lists_silent_devices_first_and_no_state_of_a_stopped_daemon(group: Group, page: Page) -> None:
    alice = group.start_node("alice", config='device_name = "desk"')
    ben = group.start_node("ben", site="paris", config='device_name = "<b>suite\\u202e"')
    wait_until(lambda: all(device["name"] for device in alice.run_json("devices")["devices"]))
    open_page(page, alice)
    press_keys(page, "5")
    rows = get_device_rows(page)
    expect(rows).to_contain_text([re.compile("desk.* free.*Healthy"), "<b>suite\\u{202e}ben · paris"])
    ben.kill_daemon()
    page.get_by_role("button", name="Refresh").click()
    expect(rows).to_contain_text([re.compile("ben.*last seen.*Unreachable"), "desk"])
    page.get_by_label("Filter devices").fill("PARIS unreach")
    expect(rows).to_have_count(1)
    alice.kill_daemon()
    expect(page.locator("#banners")).to_contain_text("does not answer")
    expect(rows.locator(".badge")).to_be_hidden()
    expect(page.get_by_role("heading", name="1 unreachable")).to_be_hidden()


def test_gateway_and_device_that_accepts_no_connection_are_labelled(group: Group, page: Page) -> None:
    alice = group.start_node("alice", config='gateway = true\nadvertise = "127.0.0.1"')
    wait_until(lambda: alice.run_json("devices")["devices"][0]["access"] == "gateway")
    open_page(page, alice)
    press_keys(page, "5")
    expect(page.locator("#device-status")).to_contain_text("Gateway, forwarding 0 connections")
    expect(get_device_rows(page)).to_contain_text([" · gateway · "])

    status = alice.run_json("status")
    status["connectivity"] |= {"access": "indirect", "broker_ids": ["0a" * 32, "0b" * 32]}
    devices = build_devices(1, state=["healthy"], access=["indirect"], problems=[[]], free_bytes=[None])
    page.route("**/v1/status?*", lambda route: route.fulfill(json=status))
    page.route("**/v1/devices?*", lambda route: route.fulfill(json={"devices": devices}))
    page.get_by_role("button", name="Refresh").click()
    expect(page.locator("#device-status")).to_contain_text("Accepts no connection; reached through 2 devices")
    expect(get_device_rows(page)).to_contain_text([" · accepts no connection"])


def test_fleet_of_2000_devices_is_counted_and_searchable(group: Group, page: Page) -> None:
    states, problems = ["unhealthy", "healthy"], [["failing jobs: 2"], []]
    devices = build_devices(2000, state=states, problems=problems, free_bytes=[5e11], version=["0.4.0"])
    page.route("**/v1/devices?*", lambda route: route.fulfill(json={"devices": devices}))
    open_page(page, group.start_node("alice"))
    press_keys(page, "5")
    expect(page.get_by_role("heading", name="1,000 unhealthy · 1,000 healthy")).to_be_visible()
    expect(page.get_by_text("1900 more not shown")).to_be_visible()
    page.get_by_label("Filter devices").fill("healthy suite-199")
    expect(get_device_rows(page)).to_contain_text([f"suite-{index}" for index in (199, 1991, 1993, 1995, 1997, 1999)])
    expect(get_device_rows(page)).to_have_count(6)


def test_send_shows_the_missing_devices_until_they_verify(group: Group, page: Page) -> None:
    alice = group.start_node("alice")
    ben, cleo = (group.start_node(name, config=f'device_name = "<i>{name}-1"') for name in ("ben", "cleo"))
    cleo.run_json("subscribe", str(cleo.home_directory), "--addressed")
    wait_until(lambda: all(device["name"] for device in alice.run_json("devices")["devices"]))
    content = group.share_file(alice, "cut.mov")
    open_page(page, alice)
    page.get_by_role("button", name="Send…").click()
    page.get_by_label("separated by commas").fill("cleo, device:ben")
    press_keys(page, "Enter")
    expect(page.get_by_role("alert")).to_contain_text('No device matches "ben"')
    page.get_by_label("separated by commas").fill("cleo, device:<i>ben-1")
    press_keys(page, "Enter")
    panel = page.get_by_role("region", name="Delivery")
    expect(panel).to_contain_text("1 of 2 recipients verified<i>ben-1 · benLacks inbox")
    panel.get_by_role("button", name="Show devices…").click()
    expect(get_device_rows(page)).to_contain_text([re.compile("ben.*Lacks inbox"), re.compile("cleo.*Verified")])

    ben_page = page.context.new_page()
    open_page(ben_page, ben)
    press_keys(ben_page, "3")
    ben_page.get_by_role("button", name="New subscription…").click()
    replace_text(ben_page, str(ben.home_directory))
    ben_page.get_by_label("Inbox").check()
    ben_page.get_by_role("button", name="Subscribe").click()
    expect(ben_page.get_by_role("group", name="Fetch every share that is sent to this device")).to_be_visible()
    ben_page.close()
    expect(page.get_by_role("dialog")).to_contain_text("2 of 2 recipients verified")
    assert (ben.home_directory / "cut.mov").read_bytes() == content
    assert ben.run_json("subscriptions")["rules"][0]["rule"]["addressed"]
    alice.kill_daemon()
    expect(page.get_by_role("dialog")).to_contain_text("The daemon does not answer")
    expect(get_device_rows(page)).to_have_count(0)


def test_delivery_to_2000_devices_names_the_first_missing_ones(group: Group, page: Page) -> None:
    fields = {"reason": [None], "completed_bytes": [400], "is_recipient": [True], "is_missing": [True]}
    devices = build_devices(2000, state=["fetching"], **fields)
    reply = {"sites": [], "recipient_count": 2000, "verified_recipient_count": 0, "devices": devices}
    page.route("**/v1/delivery?*", lambda route: route.fulfill(json=reply))
    alice = group.start_node("alice")
    group.share_file(alice, "cut.mov")
    open_page(page, alice)
    expect(page.get_by_role("region", name="Delivery")).to_contain_text("1,995 more devices missing")
    page.get_by_role("button", name="Show devices…").click()
    page.get_by_role("dialog").get_by_label("Filter devices").fill("suite-1999")
    expect(get_device_rows(page)).to_contain_text(["400 B of 1 kB"])
    expect(get_device_rows(page)).to_have_count(1)
