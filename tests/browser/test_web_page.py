"""Each test performs one workflow in the page, and checks its effect on the daemons or the disk."""

import os
import re
from pathlib import Path

from playwright.sync_api import Locator, Page, Route, expect

from .group import Group, Node, wait_until


def open_page(page: Page, node: Node) -> None:
    page.goto(node.run_json("ui", "--no-open")["url"])
    expect(page.locator("#file-count")).to_contain_text("file")


def press_keys(page: Page, *keys: str) -> None:
    for key in keys:
        page.keyboard.press(key)


def replace_text(page: Page, text: str) -> None:
    """Replaces the text of the focused input."""
    field = page.locator("input:focus")
    # A path picker can insert its default directory between the two steps of `fill`.
    wait_until(lambda: field.fill(text) or field.input_value() == text)


def submit_dialog(page: Page) -> None:
    press_keys(page, "Enter")
    expect(page.get_by_role("dialog")).to_have_count(0)


def click_button(scope: Page | Locator, name: str) -> None:
    scope.get_by_role("button", name=name, exact=True).click()


def get_file_rows(page: Page) -> Locator:
    return page.get_by_role("listbox", name="Files").get_by_role("option")


def test_launch_file_authenticates_and_other_tabs_have_no_access(group: Group, page: Page) -> None:
    alice = group.start_node("alice")
    address = alice.run_json("ui", "--no-open")
    page.goto(address["url"].split("#")[0])
    expect(page.locator("#banners")).to_contain_text("access token is missing")
    expect(page.locator("body")).not_to_contain_text("alice")

    page.goto(Path(address["launch_path"]).as_uri())
    expect(page.locator("#device-status")).to_contain_text("alice")
    assert "token" not in page.evaluate("location.href")
    page.reload()
    expect(page.get_by_text("Nothing is shared yet")).to_be_visible()
    alice.kill_daemon()
    expect(page.locator("#banners")).to_contain_text("The daemon does not answer")


def test_share_fetch_and_retract_by_keyboard(group: Group, page: Page, tmp_path: Path) -> None:
    alice = group.start_node("alice")
    bob = group.start_node("bob", "mumbai")
    source_path = tmp_path / "exports" / "cut.mov"
    source_path.parent.mkdir()
    source_path.write_bytes(os.urandom(300_000))
    open_page(page, alice)
    press_keys(page, "s")
    expect(page.get_by_label("File or directory")).not_to_be_empty()
    press_keys(page, "Enter")
    expect(page.get_by_role("alert")).to_contain_text("Select an entry")
    replace_text(page, f"{tmp_path}/exp")
    entries = page.get_by_role("dialog").get_by_role("option")
    expect(entries).to_have_text(["exports"])
    press_keys(page, "ArrowDown", "Enter")
    expect(entries).to_have_text(["cut.mov300 kB"])
    press_keys(page, "ArrowDown", "Enter")
    submit_dialog(page)

    expect(get_file_rows(page)).to_contain_text(["cut.mov"])
    press_keys(page, "/", "ArrowDown")
    copies = page.get_by_role("region", name="Pinned copies")
    expect(copies).to_contain_text("Pending")
    expect(copies).to_contain_text("member")
    group.start_node("carol")
    expect(copies).to_contain_text("Saved")
    expect(copies).to_contain_text("mumbai1 copy")

    open_page(page, bob)
    press_keys(page, "/", "ArrowDown", "Enter")
    replace_text(page, str(source_path.parent))
    press_keys(page, "Enter")
    expect(page.get_by_role("alert")).to_contain_text("exists")
    replace_text(page, str(tmp_path))
    page.get_by_label("ASC MHL").press("Space")
    submit_dialog(page)
    expect(page.get_by_role("listbox", name="Files")).to_be_focused()
    press_keys(page, "2")
    expect(page.get_by_role("region", name="Finished")).to_contain_text("Completed")
    assert (tmp_path / "cut.mov").read_bytes() == source_path.read_bytes()
    assert "cut.mov" in next((tmp_path / "ascmhl").glob("*.mhl")).read_text()

    open_page(page, alice)
    expect(page.get_by_role("region", name="Delivery")).to_contain_text("mumbaion 1 of 1 device")
    press_keys(page, "/", "ArrowDown", "Tab", "Tab", "Tab", "Tab", "Enter")
    expect(page.get_by_role("button", name="Cancel")).to_be_focused()
    press_keys(page, "Tab")
    submit_dialog(page)
    expect(get_file_rows(page)).to_have_count(0)
    wait_until(lambda: bob.list_file_names() == [])


def test_share_and_fetch_versions(group: Group, page: Page, tmp_path: Path) -> None:
    alice, bob = group.start_node("alice"), group.start_node("bob")
    first_content = group.share_file(alice, "reel_v1.mov", "--tag", "cuts")
    group.share_file(alice, "<b>reel_v2.mov", "--replaces", "reel_v1.mov")
    source_path = tmp_path / "reel_v3.mov"
    source_path.write_bytes(os.urandom(300_000))
    open_page(page, alice)
    first_row = get_file_rows(page).filter(has_text="reel_v1.mov")
    first_row.click()
    stack = page.get_by_role("region", name="Versions")
    click_button(stack, "Share new version…")
    replace_text(page, str(source_path))
    submit_dialog(page)
    versions = stack.get_by_role("listitem")
    expected_rows = ["Version 3Latestreel_v3.mov", "Version 2<b>reel_v2.mov", "Version 1reel_v1.mov"]
    expect(versions).to_contain_text(expected_rows)
    assert [file["name"] for file in alice.run_json("list", "--tag", "cuts")["files"]] == ["reel_v1.mov", "reel_v3.mov"]

    open_page(page, bob)
    first_row.click()
    expect(versions).to_contain_text(expected_rows)
    expect(page.get_by_label("File details")).to_contain_text("A newer version exists.")
    expect(stack).not_to_contain_text("Share new version")
    output_directory = tmp_path / "outputs"
    output_directory.mkdir()
    for version in (versions.first, versions.last):
        expect(page.locator("#notifications")).not_to_contain_text("newer version")
        click_button(version, "Fetch…")
        replace_text(page, str(output_directory))
        submit_dialog(page)
    expect(page.locator("#notifications")).to_contain_text("A newer version exists")
    wait_until(lambda: [job["state"] for job in bob.run_json("jobs")["jobs"]] == ["completed"] * 2)
    assert (output_directory / "reel_v3.mov").read_bytes() == source_path.read_bytes()
    assert (output_directory / "reel_v1.mov").read_bytes() == first_content

    group.share_file(alice, "alternative.mov", "--replaces", "reel_v1.mov")
    expect(stack).to_contain_text("Two versions replace the same file")
    expect(stack.locator(".badge[data-state=latest]")).to_have_count(0)


def test_delivery_appears_before_the_fetchers_are_counted(group: Group, page: Page) -> None:
    alice = group.start_node("alice")
    group.share_file(alice, "cut.mov")
    pending_routes: list[Route] = []
    page.route(lambda url: "/v1/delivery" in url and "is_local" not in url, lambda route: pending_routes.append(route))
    open_page(page, alice)
    expect(page.get_by_role("region", name="Delivery")).to_contain_text("of 1 device")
    for route in pending_routes:
        route.continue_()


def test_search_filters_and_selection(group: Group, page: Page) -> None:
    alice = group.start_node("alice")
    group.share_file(alice, "Cafe\u0301 scene.mov", "--tag", "dailies", size_bytes=10)
    group.share_file(alice, "mix.wav", size_bytes=30)
    open_page(page, alice)
    rows = get_file_rows(page)
    page.get_by_label("Order").select_option("largest")
    expect(rows).to_contain_text(["mix.wav", "scene.mov"])
    rows.first.click()
    group.share_file(alice, "reel.mov", size_bytes=50)
    expect(rows).to_contain_text(["reel.mov", "mix.wav", "scene.mov"])
    expect(rows.nth(1)).to_have_attribute("aria-selected", "true")

    press_keys(page, "/")
    page.keyboard.type("MOV caf\u00e9")
    expect(page.locator("#file-count")).to_have_text("1 matching file")
    expect(rows).to_contain_text(["scene.mov"])
    page.keyboard.type("x")
    expect(page.get_by_text("No matching files")).to_be_visible()
    press_keys(page, "Escape")
    expect(rows).to_have_count(3)
    page.get_by_label("Filter by tag").fill("AIL")
    expect(rows).to_have_count(1)
    page.get_by_label("Filter by tag").clear()
    file_id = next(file["file_id"] for file in alice.run_json("list")["files"] if file["name"] == "mix.wav")
    for query, expected_name in [(file_id[:12], "mix.wav"), ("cafe", "scene.mov"), (file_id, "mix.wav")]:
        page.get_by_label("Search files").fill(query)
        expect(rows).to_have_text([re.compile(expected_name)])
    page.get_by_label("Search files").fill("0" * len(file_id))
    expect(rows).to_have_count(0)


def test_names_stay_text_and_outputs_stay_in_the_directory(group: Group, page: Page, tmp_path: Path) -> None:
    alice = group.start_node("alice")
    content = group.share_file(alice, "../<img src=x onerror=alert(1)>\u202evom.exe", "--tag", "<b>final")
    output_directory = tmp_path / "output"
    output_directory.mkdir()
    open_page(page, alice)
    expect(get_file_rows(page)).to_contain_text(["../<img src=x onerror=alert(1)>\\u{202e}vom.exePending<b>final"])
    get_file_rows(page).dblclick()
    replace_text(page, str(output_directory))
    expect(page.locator("img[src=x], b")).to_have_count(0)
    submit_dialog(page)
    output_path = output_directory / "_._<img src=x onerror=alert(1)>_vom.exe"
    wait_until(output_path.exists)
    assert output_path.read_bytes() == content


def test_transfer_is_plotted_paused_resumed_and_cancelled(group: Group, page: Page, tmp_path: Path) -> None:
    alice = group.start_node("alice", config='lan_rate_limit = "200 kB/s"')
    bob = group.start_node("bob")
    group.share_file(alice, "reel.mov", size_bytes=60_000_000)
    open_page(page, bob)
    get_file_rows(page).dblclick()
    replace_text(page, str(tmp_path))
    submit_dialog(page)
    page.get_by_role("link", name="Transfers").click()
    job = page.get_by_role("region", name="Queue").get_by_role("group", name="reel.mov")
    expect(job).to_contain_text("left")
    expect(page.locator(".plot svg")).not_to_have_attribute("aria-label", "Throughput plot with a peak of 0 B/s")

    click_button(job, "Pause")
    expect(job.get_by_role("button", name="Resume")).to_be_focused()
    assert bob.run_json("jobs")["jobs"][0]["state"] == "paused"
    press_keys(page, "Enter")
    expect(job).to_contain_text("Running")
    click_button(job, "Run first")
    expect(job).to_contain_text("priority 1")
    alice.kill_daemon()
    expect(job).to_contain_text("seeder")
    click_button(job, "Cancel")
    expect(page.get_by_role("region", name="Finished")).to_contain_text("Cancelled")
    assert not (tmp_path / "reel.mov").exists()


def test_invite_reshare_and_remove(group: Group, page: Page, tmp_path: Path) -> None:
    alice = group.start_node("alice")
    content = group.share_file(alice, "cut.mov")
    open_page(page, alice)
    press_keys(page, "4")
    click_button(page, "Invite member…")
    replace_text(page, "bob")
    press_keys(page, "Enter")
    bob = group.start_node("bob", token=page.locator("#invitation-token").inner_text())
    press_keys(page, "Escape")
    expect(page.get_by_role("group", name="bob")).to_be_visible()
    press_keys(page, "1")
    click_button(page, "Reshare")
    click_button(page.get_by_role("dialog"), "Reshare")
    expect(page.get_by_role("log")).to_contain_text("Reshared")

    open_page(page, bob)
    expect(page.get_by_role("complementary").get_by_role("button")).to_have_text(["Fetch…", "Play", "Copy"])
    press_keys(page, "4")
    expect(page.get_by_role("group", name="alice")).to_be_visible()
    expect(page.get_by_role("main").get_by_role("button")).to_have_text(["Add my device…"])
    bob.run_json("fetch", "cut.mov", "--output", str(tmp_path / "cut.mov"))
    assert (tmp_path / "cut.mov").read_bytes() == content

    open_page(page, alice)
    press_keys(page, "4")
    click_button(page.get_by_role("group", name="bob"), "Remove…")
    click_button(page, "Remove")
    expect(page.get_by_role("heading", name="1 member")).to_be_visible()
    assert alice.run_json("status")["member_count"] == 1


def test_unconfirmed_share_is_marked_and_fetchable_only_after_its_confirmation(group: Group, page: Page) -> None:
    alice, bob, carol = (group.start_node(name) for name in ("alice", "bob", "carol"))
    group.share_file(alice, "earlier.mov")
    wait_until(lambda: bob.list_file_names() == carol.list_file_names() == ["earlier.mov"])
    alice.kill_daemon()
    group.share_file(bob, "cut.mov")
    wait_until(lambda: "cut.mov" in carol.list_file_names())
    bob.kill_daemon()
    carol.kill_daemon()
    alice.start_daemon()
    wait_until(alice.get_state)
    alice.run_json("remove", "bob", "--force")
    carol.start_daemon()
    wait_until(lambda: alice.run_json("status")["unconfirmed_file_count"] == 1)

    open_page(page, alice)
    row = get_file_rows(page).filter(has_text="cut.mov")
    expect(row).to_contain_text("Unconfirmed")
    expect(page.locator("#banners")).to_contain_text("review them in Members")
    expect(page.get_by_role("link", name="Members")).to_have_text("Members1")
    row.click()
    fetch_button = page.get_by_role("complementary").get_by_role("button", name="Fetch…")
    expect(fetch_button).to_be_disabled()
    press_keys(page, "4")
    card = page.get_by_role("region", name="Changes by removed devices")
    expect(card).to_contain_text("Shared cut.mov. If you confirm, it becomes an ordinary file. If you reject")
    click_button(page, "Confirm…")
    expect(page.get_by_role("dialog")).to_contain_text("Shared cut.mov")
    click_button(page.get_by_role("dialog"), "Confirm")
    expect(page.get_by_role("dialog")).to_have_count(0)
    press_keys(page, "1")
    expect(row).not_to_contain_text("Unconfirmed")
    expect(fetch_button).to_be_enabled()


def test_removal_of_a_stolen_device_undoes_its_recent_shares(group: Group, page: Page) -> None:
    alice, bob, _ = (group.start_node(name) for name in ("alice", "bob", "carol"))
    group.share_file(bob, "fake.mov")
    wait_until(lambda: alice.list_file_names() == ["fake.mov"])
    wait_until(lambda: alice.run_json("status", "fake.mov")["copies_by_site"] == {"london": 2})
    bob.kill_daemon()
    open_page(page, alice)
    press_keys(page, "4")
    click_button(page.get_by_role("group", name="bob"), "Remove…")
    expect(page.get_by_role("dialog")).to_contain_text("keeps 1 file of this member: “fake.mov”")
    page.get_by_label("Stolen or gone for good").check()
    page.get_by_label("After a theft").select_option(label="Of the last hour")
    expect(page.get_by_role("dialog")).to_contain_text("voids 1 file: “fake.mov”")
    expect(page.get_by_role("dialog")).not_to_contain_text("The group keeps")
    click_button(page, "Remove")
    expect(page.get_by_role("dialog")).to_contain_text("Undone: Shared fake.mov")
    assert [file["name"] for file in alice.run_json("voided")["files"]] == ["fake.mov"]
    click_button(page, "Close")
    click_button(page.get_by_role("region", name="Voided shares").get_by_role("group", name="fake.mov"), "Restore…")
    click_button(page, "Restore")
    expect(page.get_by_role("region", name="Voided shares")).to_have_count(0)
    assert alice.list_file_names() == ["fake.mov"]


def test_watched_export_arrives_through_a_subscription(group: Group, page: Page, tmp_path: Path) -> None:
    alice = group.start_node("alice")
    bob = group.start_node("bob")
    for node, button_name, directory_name in [
        (alice, "Watch directory…", "exports"),
        (bob, "New subscription…", "inbox"),
    ]:
        (tmp_path / directory_name).mkdir()
        open_page(page, node)
        press_keys(page, "3")
        click_button(page, button_name)
        replace_text(page, str(tmp_path / directory_name))
        page.get_by_role("dialog").get_by_label("Tag").fill("dailies")
        if node is alice:
            page.get_by_label("Quiet period").fill("2 s")
        submit_dialog(page)
        expect(page.get_by_role("group", name="dailies")).to_contain_text(directory_name)

    assert alice.run_json("watches")["rules"][0]["rule"]["quiet_period"] == "2s"
    (tmp_path / "exports" / "day_12.mov").write_bytes(b"frames")
    output_path = tmp_path / "inbox" / "day_12.mov"
    wait_until(output_path.exists)
    assert output_path.read_bytes() == b"frames"
    click_button(page, "Remove…")
    click_button(page, "Remove")
    expect(page.get_by_text("No subscriptions")).to_be_visible()


def test_tree_arrives_with_its_paths_and_is_filtered_by_directory(group: Group, page: Page, tmp_path: Path) -> None:
    for name, button_name, option, title in [
        ("alice", "Watch directory…", "Recursive", "at any depth"),
        ("bob", "New subscription…", "Preserve paths", "keep its path"),
    ]:
        (tmp_path / f"{name}-show").mkdir()
        open_page(page, group.start_node(name))
        press_keys(page, "3")
        click_button(page, button_name)
        replace_text(page, str(tmp_path / f"{name}-show"))
        page.get_by_label(option).check()
        if name == "alice":
            page.get_by_label("Quiet period").fill("1 s")
        submit_dialog(page)
        expect(page.get_by_role("group", name=title)).to_be_visible()

    for name in ["day1/a.bin", "day10/a.bin", "old/day1/a.bin"]:
        (tmp_path / "alice-show" / name).parent.mkdir(parents=True)
        (tmp_path / "alice-show" / name).write_text(name)
        wait_until((tmp_path / "bob-show" / name).exists)
        assert (tmp_path / "bob-show" / name).read_text() == name
    press_keys(page, "1")
    page.get_by_label("Search files").fill("day1/")
    expect(page.locator("#file-count")).to_have_text("1 matching file")


def test_restarted_device_shows_its_local_view_and_interrupted_share(group: Group, page: Page, tmp_path: Path) -> None:
    alice = group.start_node("alice")
    group.start_node("bob").kill_daemon()
    group.share_file(alice, "cut.mov")
    source_path = tmp_path / "large.mov"
    source_path.touch()
    os.truncate(source_path, 1 << 30)
    alice.run_json("share", str(source_path), "--no-wait")
    os.truncate(source_path, 1 << 29)
    wait_until(lambda: "failed" in [share["state"] for share in alice.run_json("shares")["shares"]])
    alice.run_json("share", str(source_path), "--no-wait", "--name", "resumed.mov")
    alice.kill_daemon()
    alice.start_daemon()
    wait_until(lambda: alice.get_state() == "isolated")
    open_page(page, alice)
    expect(page.locator("#banners")).to_contain_text("local view")
    expect(get_file_rows(page)).to_contain_text(["cut.mov"])

    press_keys(page, "2")
    expect(page.get_by_role("group", name="cut.mov")).to_contain_text("Pending")
    failed_share = page.get_by_role("group", name="large.mov")
    expect(page.get_by_role("group", name="resumed.mov")).to_contain_text("sealing continues")
    expect(failed_share).to_contain_text("changed")
    click_button(failed_share, "Dismiss")
    expect(failed_share).to_have_count(0)
    assert [share["name"] for share in alice.run_json("shares", "--offline")["shares"]] == ["resumed.mov", "cut.mov"]

    press_keys(page, "/", "ArrowDown")
    click_button(page, "Retract")
    click_button(page.get_by_role("dialog"), "Retract")
    expect(page.locator("#notifications")).to_contain_text("the group does not know yet")
