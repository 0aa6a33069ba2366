"""A removal or a decision does what its dialog shows, and its notice says what it did."""

from playwright.sync_api import Page, expect

from .group import Group, Node, wait_until
from .test_web_page import click_button, get_file_rows, open_page, press_keys


def add_device(group: Group, inviter: Node, name: str) -> Node:
    """The site of the new device is `name`."""
    return group.start_node(name, name, token=inviter.run_json("invite", "--device")["token"])


def list_sites(node: Node) -> list[str]:
    return sorted(device["site"] for member in node.run_json("members")["members"] for device in member["devices"])


def stop_nodes(*nodes: Node) -> None:
    for node in nodes:
        node.process.terminate()
        node.process.wait()


def remove_bob_before_his_shares_arrive(admin: Node, relay: Node, file_count: int) -> None:
    """Both nodes are stopped, and only `relay` has the `file_count` shares."""
    admin.start_daemon()
    wait_until(admin.get_state)
    admin.run_json("remove", "bob", "--force")
    relay.start_daemon()
    wait_until(lambda: admin.is_ready() and admin.run_json("status")["unconfirmed_file_count"] == file_count)


def test_kept_device_shows_the_devices_that_stay_with_it(group: Group, page: Page) -> None:
    alice, bob = group.start_node("alice"), group.start_node("bob", "first")
    add_device(group, add_device(group, bob, "second"), "third")
    add_device(group, bob, "fourth")
    wait_until(lambda: list_sites(alice) == ["first", "fourth", "london", "second", "third"])
    open_page(page, alice)
    press_keys(page, "4")
    click_button(page.locator(f"[data-key='{bob.run_json('status')['device_id']}']").last, "Remove device…")
    page.get_by_role("checkbox", name="second").check()
    expect(page.get_by_role("checkbox", name="third")).to_be_checked()
    expect(page.get_by_role("checkbox", name="fourth")).not_to_be_checked()
    page.get_by_label("Stolen or gone for good").check()
    click_button(page, "Remove")
    expect(page.locator("#notifications")).to_contain_text("Removed device")
    assert list_sites(alice) == ["london", "second", "third"]


def test_removal_shows_lost_files_and_admitted_members_before_it_can_be_submitted(group: Group, page: Page) -> None:
    alice = group.start_node("alice")
    bob = group.start_node("bob", token=alice.run_json("invite", "bob", "--admin")["token"])
    mallory = group.start_node("mallory", token=bob.run_json("invite", "mallory")["token"])
    for node in (alice, mallory):
        node.run_json("drain")
    group.share_file(bob, "only.mov")
    wait_until(lambda: alice.list_file_names() and len(list_sites(alice)) == 3)
    open_page(page, alice)
    press_keys(page, "4")
    previews = []
    page.route("**/v1/remove/preview", lambda route: previews.append(route))
    click_button(page.get_by_role("group", name="bob"), "Remove…")
    page.get_by_label("Stolen or gone for good").check()
    click_button(page, "Remove")
    previews[0].continue_()
    dialog = page.get_by_role("dialog")
    expect(page.get_by_role("alert")).to_contain_text("Nothing was removed yet")
    expect(dialog).to_contain_text("loses 1 file: “only.mov”")
    expect(dialog).to_contain_text("admitted stay: mallory")
    expect(dialog).not_to_contain_text("The group keeps")
    assert len(list_sites(alice)) == 3


def test_removal_stops_at_a_device_that_was_admitted_while_its_dialog_was_open(group: Group, page: Page) -> None:
    alice, bob = group.start_node("alice"), group.start_node("bob", "first")
    add_device(group, bob, "second")
    wait_until(lambda: "second" in list_sites(alice))
    open_page(page, alice)
    press_keys(page, "4")
    click_button(page.locator(f"[data-key='{bob.run_json('status')['device_id']}']").last, "Remove device…")
    page.get_by_role("checkbox", name="second").check()
    expect(page.get_by_role("dialog")).not_to_contain_text("without a device")
    page.get_by_label("Stolen or gone for good").check()
    add_device(group, bob, "third")
    wait_until(lambda: "third" in list_sites(alice))
    click_button(page, "Remove")
    expect(page.get_by_role("alert")).to_contain_text("Nothing was removed yet")
    expect(page.get_by_role("checkbox", name="third")).not_to_be_checked()
    assert list_sites(alice) == ["first", "london", "second", "third"]
    click_button(page, "Remove")
    expect(page.get_by_text("Also removed")).to_contain_text("third")
    assert list_sites(alice) == ["london", "second"]


def test_removal_reports_a_member_that_was_admitted_while_its_dialog_was_open(group: Group, page: Page) -> None:
    alice = group.start_node("alice")
    bob = group.start_node("bob", token=alice.run_json("invite", "bob", "--admin")["token"])
    wait_until(lambda: len(list_sites(alice)) == 2)
    open_page(page, alice)
    press_keys(page, "4")
    click_button(page.get_by_role("group", name="bob"), "Remove…")
    expect(page.get_by_role("dialog")).to_contain_text("may still have the root key")
    page.get_by_label("Stolen or gone for good").check()
    group.start_node("mallory", token=bob.run_json("invite", "mallory")["token"])
    wait_until(lambda: len(list_sites(alice)) == 3)
    click_button(page, "Remove")
    expect(page.get_by_role("dialog", name="Removed")).to_contain_text("admitted stay: mallory")


def test_rejection_shows_the_changes_of_admitted_devices_and_reports_its_effect(group: Group, page: Page) -> None:
    alice, bob, carol = (group.start_node(name) for name in ("alice", "bob", "carol"))
    laptop = add_device(group, bob, "laptop")
    bob_id, laptop_id = (node.run_json("status")["device_id"] for node in (bob, laptop))
    wait_until(lambda: "laptop" in list_sites(alice))
    stop_nodes(alice)
    group.share_file(bob, "first.mov")
    group.share_file(laptop, "second.mov")
    wait_until(lambda: len(carol.list_file_names()) == 2)
    stop_nodes(bob, laptop, carol)
    remove_bob_before_his_shares_arrive(alice, carol, 2)

    open_page(page, alice)
    press_keys(page, "4")
    click_button(page.locator(f"[data-key='{bob_id}']"), "Reject…")
    expect(page.get_by_role("dialog")).to_contain_text("Shared second.mov. If you reject, it disappears")
    alice.run_json("unconfirmed")
    alice.run_json("confirm", "--device", laptop_id)
    click_button(page, "Reject")
    expect(page.locator("#notifications")).to_contain_text("“Shared second.mov” was already decided")
    assert alice.list_file_names() == ["second.mov"]


def test_rejection_stops_at_a_share_that_arrived_while_its_dialog_was_open(group: Group, page: Page) -> None:
    alice, bob, carol, dan = (group.start_node(name) for name in ("alice", "bob", "carol", "dan"))
    stop_nodes(alice)
    group.share_file(bob, "first.mov")
    wait_until(lambda: carol.list_file_names() == dan.list_file_names() == ["first.mov"])
    stop_nodes(carol)
    group.share_file(bob, "second.mov")
    wait_until(lambda: len(dan.list_file_names()) == 2)
    stop_nodes(bob, dan)
    remove_bob_before_his_shares_arrive(alice, carol, 1)

    open_page(page, alice)
    press_keys(page, "4")
    click_button(page, "Reject…")
    expect(page.get_by_role("dialog")).to_contain_text("Shared first.mov")
    dan.start_daemon()
    wait_until(lambda: len(alice.list_file_names()) == 2)
    click_button(page, "Reject")
    expect(page.get_by_role("alert")).to_contain_text("Nothing was rejected yet")
    expect(page.get_by_role("dialog")).to_contain_text("Shared second.mov. If you reject")
    assert len(alice.list_file_names()) == 2
    click_button(page, "Reject")
    expect(page.get_by_role("region", name="Voided shares")).to_contain_text("a removed device of bob (former)")
    assert alice.list_file_names() == []


def test_confirmation_says_that_only_the_removed_device_has_the_share(group: Group, page: Page) -> None:
    alice, bob, carol = (group.start_node(name) for name in ("alice", "bob", "carol"))
    (group.directory / "incoming").mkdir()
    alice.run_json("subscribe", str(group.directory / "incoming"), "--sharer", "bob", "--tag", "other")
    carol.run_json("drain")
    stop_nodes(alice)
    group.share_file(bob, "cut.mov")
    wait_until(lambda: carol.list_file_names() == ["cut.mov"])
    stop_nodes(bob, carol)
    remove_bob_before_his_shares_arrive(alice, carol, 1)

    open_page(page, alice)
    press_keys(page, "4")
    click_button(page, "Confirm…")
    expect(page.get_by_role("dialog")).to_contain_text("No current device has a copy")
    click_button(page, "Confirm")
    expect(page.get_by_role("dialog")).to_have_count(0)
    press_keys(page, "3")
    expect(page.get_by_role("group", name="from bob (former)")).to_be_visible()
    press_keys(page, "1")
    row = get_file_rows(page).filter(has_text="cut.mov")
    expect(row).not_to_contain_text("Unconfirmed")
    row.click()
    click_button(page.get_by_role("complementary"), "Fetch…")
    expect(page.get_by_role("dialog")).to_contain_text("bob (former)")


def test_removal_says_that_the_other_holders_are_off(group: Group, page: Page) -> None:
    alice, bob, carol = (group.start_node(name) for name in ("alice", "bob", "carol"))
    alice.run_json("drain")
    group.share_file(bob, "cut.mov")
    wait_until(lambda: alice.list_file_names() == ["cut.mov"])
    wait_until(lambda: alice.run_json("status", "cut.mov")["copies_by_site"] == {"london": 2})
    stop_nodes(carol)
    open_page(page, alice)
    press_keys(page, "4")
    click_button(page.get_by_role("group", name="bob"), "Remove…")
    dialog = page.get_by_role("dialog")
    expect(dialog).to_contain_text("No other device confirms a copy of 1 file now: “cut.mov”")
    expect(dialog).to_contain_text("on devices of carol")
    expect(dialog).not_to_contain_text("The group keeps")
