"""The share dialog, the path picker, the focus and narrow windows."""

import os
from pathlib import Path

from playwright.sync_api import Page, Route, expect

from .group import Group, wait_until
from .test_web_page import click_button, get_file_rows, open_page, press_keys, replace_text, submit_dialog


def test_new_share_is_selected_marked_as_pending_and_can_be_stopped(group: Group, page: Page, tmp_path: Path) -> None:
    alice = group.start_node("alice")
    group.share_file(alice, "earlier.mov")
    (tmp_path / "wrong.mov").write_bytes(b"frames")
    open_page(page, alice)
    page.get_by_label("Search files").fill("earlier")
    click_button(page, "Share…")
    replace_text(page, str(tmp_path / "wrong.mov"))
    submit_dialog(page)
    expect(page.locator("#file-list [aria-selected=true]")).to_contain_text("wrong.movPending")
    expect(page.get_by_label("File details").get_by_role("heading", level=2)).to_have_text("wrong.mov")
    press_keys(page, "2")
    click_button(page.get_by_role("group", name="wrong.mov"), "Stop sharing…")
    click_button(page, "Retract")
    expect(page.get_by_role("group", name="wrong.mov")).to_have_count(0)
    assert alice.list_file_names() == ["earlier.mov"]


def test_cancel_stops_a_submitted_share_during_sealing(group: Group, page: Page, tmp_path: Path) -> None:
    alice = group.start_node("alice")
    source_path = tmp_path / "wrong.mov"
    source_path.touch()
    os.truncate(source_path, 1 << 30)
    open_page(page, alice)

    def cancel_before_reply(route: Route) -> None:
        click_button(page, "Cancel")
        route.continue_()

    page.route("**/v1/share", cancel_before_reply)
    press_keys(page, "s")
    replace_text(page, str(source_path))
    press_keys(page, "Enter")
    expect(page.locator("#notifications")).to_have_text("Retracted “wrong.mov”.")
    wait_until(lambda: alice.run_json("transfers")["transfers"] == [])
    assert alice.run_json("shares")["shares"] == alice.list_file_names() == []


def test_picker_creates_uses_and_remembers_a_directory(group: Group, page: Page) -> None:
    alice = group.start_node("alice")
    content = group.share_file(alice, "cut.mov")
    directory = alice.home_directory / "cuts"
    directory.mkdir()
    open_page(page, alice)
    click_button(page, "Fetch…")
    replace_text(page, "~/")
    page.get_by_role("option", name="cuts").click()
    click_button(page, "Fetch")
    wait_until((directory / "cut.mov").exists)
    assert (directory / "cut.mov").read_bytes() == content
    click_button(page, "Fetch…")
    expect(page.get_by_label("Output directory")).to_have_value(f"{directory}/")
    click_button(page, "Cancel")

    page.get_by_role("link", name="Subscriptions").click()
    click_button(page, "New subscription…")
    click_button(page, "New directory…")
    replace_text(page, "cut.mov")
    with page.expect_response("**/v1/page/directory") as response:
        press_keys(page, "Enter")
    assert response.value.status == 400
    expect(page.get_by_role("dialog", name="New directory")).to_contain_text("File exists")
    replace_text(page, "inbox")
    press_keys(page, "Enter")
    click_button(page, "Subscribe")
    expect(page.get_by_role("group", name="Fetch every share")).to_be_visible()
    assert alice.run_json("subscriptions")["rules"][0]["rule"]["directory"] == str(directory / "inbox")


def test_focus_stays_in_the_view_after_a_rule_is_removed(group: Group, page: Page) -> None:
    alice = group.start_node("alice")
    alice.run_json("subscribe", str(alice.home_directory))
    open_page(page, alice)
    press_keys(page, "3")
    page.get_by_role("button", name="Remove…").press("Enter")
    press_keys(page, "Tab", "Enter")
    expect(page.get_by_text("No subscriptions")).to_be_visible()
    expect(page.get_by_role("heading", level=1)).to_be_focused()


def test_name_suffix_sharer_time_and_device_state_stay_visible(group: Group, page: Page) -> None:
    alice = group.start_node("alice")
    group.share_file(alice, "VALMORA_EP104_" + "picture_lock_" * 10 + "v12.mov")
    open_page(page, alice)
    row = get_file_rows(page)
    elements = [row.get_by_text("_v12.mov"), row.get_by_text("alice"), row.get_by_text(":"), page.get_by_text("Ready")]
    for width in (1440, 1200, 900, 600):
        page.set_viewport_size({"width": width, "height": 800})
        for element in elements:
            expect(element).to_be_in_viewport(ratio=0.99)
