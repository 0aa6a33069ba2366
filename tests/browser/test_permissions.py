"""The page offers only what its device can do, and gives the reason."""

from pathlib import Path

from playwright.sync_api import Page, expect

from .group import Group, wait_until
from .test_web_page import get_file_rows, open_page, press_keys


def test_removed_member_and_a_new_member_with_the_same_name(group: Group, page: Page) -> None:
    alice, former_ben = group.start_node("alice"), group.start_node("ben")
    group.share_file(former_ben, "cut.mov")
    wait_until(alice.list_file_names)
    open_page(page, former_ben)
    details = page.get_by_label("File details")
    enabled_buttons = details.get_by_role("button", disabled=False)
    expect(details).to_contain_text("Retract")
    alice.run_json("remove", "ben", "--force")
    expect(page.locator("#device-status .badge")).to_have_text("Removed")
    expect(details).to_contain_text("This device was removed")
    expect(enabled_buttons).to_have_text(["Copy"])
    expect(page.get_by_role("button", name="Share…")).to_have_count(0)

    open_page(page, group.start_node("new-ben", token=alice.run_json("invite", "ben")["token"]))
    expect(details).to_contain_text("no key for this file. Ask a member who can fetch it")
    expect(details).to_contain_text("former member")
    expect(get_file_rows(page)).to_contain_text(["ben (former)"])
    expect(enabled_buttons).to_have_text(["Copy"])
    press_keys(page, "/", "ArrowDown", "Enter")
    expect(page.get_by_role("dialog")).to_have_count(0)


def test_second_device_of_an_admin_is_not_labelled_as_an_admin(group: Group, page: Page) -> None:
    alice = group.start_node("alice")
    open_page(page, group.start_node("laptop", token=alice.run_json("invite", "--device")["token"]))
    press_keys(page, "4")
    expect(page.get_by_text("This is not an admin device")).to_be_visible()
    devices = page.get_by_role("group", name="alice").locator("[data-key]")
    expect(devices.filter(has_text="admin device")).to_have_count(1)
    expect(devices.filter(has_text="this device")).not_to_contain_text("admin")


def test_copy_without_an_output_is_marked_as_sealed(group: Group, page: Page, tmp_path: Path) -> None:
    alice = group.start_node("alice")
    for name in ["fetched.mov", "pinned.mov"]:
        group.share_file(alice, name)
    alice.run_json("fetch", "fetched.mov", "--output", str(tmp_path / "output.mov"))
    open_page(page, alice)
    page.get_by_label("Scope").select_option("held")
    expect(get_file_rows(page)).to_have_count(2)
    expect(get_file_rows(page).filter(has_text="Sealed copy")).to_contain_text(["pinned.mov"])
    expect(get_file_rows(page).filter(has_text="Sealed copy")).to_have_count(1)


def test_only_an_admin_is_offered_to_change_a_site(group: Group, page: Page) -> None:
    alice, ben = group.start_node("alice"), group.start_node("ben")
    open_page(page, alice)
    press_keys(page, "4")
    page.get_by_role("button", name="Add site…").click()
    page.get_by_label("Site name").fill("<b>paris")
    page.get_by_label("Networks, separated by commas").fill("10.2.0.0/16, 10.3.0.0/16")
    press_keys(page, "Enter")
    site = page.get_by_role("group", name="<b>paris")
    site.get_by_role("button", name="Networks…").click()
    page.get_by_label("Networks, separated by commas").fill("10.3.0.0/16")
    press_keys(page, "Enter")
    expect(site).to_contain_text("0 devices · 10.3.0.0/16 · unlimited")
    for rate in ["1.5 Mbit/s", None]:
        site.get_by_role("button", name="Limit…").click()
        if rate:
            page.get_by_label("Rate").last.fill(rate)
        page.get_by_label("Times").fill("Sat 9:00-17:00" if rate else "Sun 9:00-17:00")
        page.get_by_label("Time zone").fill("UTC")
        press_keys(page, "Enter")
        expect(site).to_contain_text("Sat 09:00-17:00 UTC" if rate else "Sun 09:00-17:00 UTC")
    assert alice.run_json("site", "list")["sites"][0]["limit_bytes_per_second"] == 187_500

    wait_until(lambda: ben.run_json("site", "list")["sites"][0]["schedule"] == "Sun 09:00-17:00")
    open_page(page, ben)
    press_keys(page, "4")
    expect(site).to_contain_text("Sun 09:00-17:00 UTC")
    expect(page.get_by_role("region", name="Sites").get_by_role("button")).to_have_count(0)
