"""Input that overlaps a change of the list, of a dialog or of the daemon's state."""

import signal
from pathlib import Path

from playwright.sync_api import Page, expect

from .group import Group, wait_until
from .test_web_page import click_button, get_file_rows, open_page, press_keys, replace_text


def submit_share(page: Page, source_path: Path) -> None:
    source_path.write_bytes(b"private")
    press_keys(page, "s")
    replace_text(page, str(source_path))
    press_keys(page, "Enter")


def test_share_that_is_cancelled_while_the_daemon_is_suspended_is_not_sent(
    group: Group, page: Page, tmp_path: Path
) -> None:
    alice = group.start_node("alice")
    open_page(page, alice)
    methods: set[str] = set()
    page.on("request", lambda request: methods.add(request.method))
    alice.process.send_signal(signal.SIGSTOP)
    submit_share(page, tmp_path / "wrong.mov")
    click_button(page, "Cancel")
    alice.process.send_signal(signal.SIGCONT)
    group.share_file(alice, "later.mov")
    expect(get_file_rows(page)).to_contain_text(["later.mov"])
    assert "POST" not in methods


def test_cancellation_that_a_reload_interrupts_is_reported(group: Group, page: Page, tmp_path: Path) -> None:
    open_page(page, group.start_node("alice"))
    page.route("**/v1/share", lambda _: None)
    with page.expect_request("**/v1/share"):
        submit_share(page, tmp_path / "wrong.mov")
    click_button(page, "Cancel")
    expect(page.locator("#notifications")).to_contain_text("is not cancelled until the daemon answers")
    page.reload()
    expect(page.locator("#notifications")).to_contain_text("“wrong.mov” could not be cancelled")


def test_double_click_fetches_the_first_clicked_file_although_the_rows_move(group: Group, page: Page) -> None:
    alice, bob = group.start_node("alice"), group.start_node("bob")
    group.share_file(alice, "cut.mov")
    open_page(page, alice)
    with page.expect_response("**/v1/files?*largest*"):
        page.get_by_label("Order").select_option("largest")
    get_file_rows(page).click()
    group.share_file(bob, "cut.mov", size_bytes=2000)
    expect(get_file_rows(page)).to_contain_text(["bob", "alice"])
    page.mouse.down(click_count=2)
    page.mouse.up(click_count=2)
    expect(page.get_by_role("dialog")).to_contain_text("· alice ·")


def test_held_enter_and_a_double_click_through_a_dialog_act_once(group: Group, page: Page) -> None:
    alice = group.start_node("alice")
    group.share_file(alice, "cut.mov")
    open_page(page, alice)
    get_file_rows(page).click()
    page.keyboard.down("Enter")
    expect(page.get_by_label("Output directory")).not_to_have_value("")
    page.keyboard.down("Enter")
    page.keyboard.up("Enter")
    click_button(page, "Cancel")
    get_file_rows(page).hover()
    page.mouse.down(click_count=2)
    page.mouse.up(click_count=2)
    assert page.get_by_role("dialog").count() == 0
    assert alice.run_json("jobs")["jobs"] == []


def test_retraction_elsewhere_is_shown_for_a_share_a_selection_and_a_job(
    group: Group, page: Page, tmp_path: Path
) -> None:
    alice, bob, _ = (group.start_node(name, config='lan_rate_limit = "200 kB/s"') for name in ("alice", "bob", "carol"))
    open_page(page, alice)
    submit_share(page, tmp_path / "cut.mov")
    expect(page.get_by_role("log")).to_have_text("“cut.mov” is saved.")
    alice.run_json("retract", "cut.mov")
    group.share_file(bob, "reel.mov", size_bytes=30_000_000)
    get_file_rows(page).filter(has_text="reel.mov").click()
    job = alice.run_json("fetch", "reel.mov", "--no-wait", "--output", str(tmp_path / "reel.mov"))
    alice.run_json("jobs", "pause", str(job["job_id"]))
    bob.run_json("retract", "reel.mov")
    expect(page.get_by_role("log")).to_contain_text("“reel.mov” was retracted")
    page.get_by_role("link", name="Transfers").click()
    expect(page.get_by_role("group", name="cut.mov")).to_contain_text("Retracted")
    expect(page.get_by_role("region", name="Queue").get_by_role("button")).to_have_text(["Cancel"])


def test_notice_of_a_rule_ends_with_the_rule_and_a_stopped_daemon_shows_no_earlier_visit(
    group: Group, page: Page, tmp_path: Path
) -> None:
    alice = group.start_node("alice")
    (tmp_path / "inbox").mkdir()
    alice.run_json("subscribe", str(tmp_path / "inbox"))
    (tmp_path / "inbox").rmdir()
    open_page(page, alice)
    expect(page.get_by_role("log")).to_contain_text("is failing")
    press_keys(page, "3")
    click_button(page, "Remove…")
    click_button(page, "Remove")
    wait_until(lambda: alice.run_json("subscriptions")["rules"] == [])
    expect(page.get_by_role("log")).not_to_contain_text("is failing")

    alice.kill_daemon()
    expect(page.locator("#banners")).to_contain_text("does not answer")
    press_keys(page, "1")
    expect(page.get_by_role("heading", name="Files")).to_be_visible()
    expect(page.get_by_text("Nothing is shared yet")).to_be_hidden()


def test_closing_the_player_aborts_its_request(group: Group, page: Page) -> None:
    alice = group.start_node("alice")
    group.share_file(alice, "cut.mov")
    open_page(page, alice)
    page.route("**/v1/play", lambda _: None)
    with page.expect_request("**/v1/play"):
        click_button(page, "Play")
    with page.expect_event("requestfailed") as failure:
        click_button(page, "Close")
    assert failure.value.url.endswith("/v1/play")


def test_closing_the_contents_aborts_its_request(group: Group, page: Page, tmp_path: Path) -> None:
    alice = group.start_node("alice")
    (tmp_path / "card").mkdir()
    (tmp_path / "card/clip.mov").write_text("clip")
    alice.run_json("share", str(tmp_path / "card"), "--no-wait")
    wait_until(alice.list_file_names)
    open_page(page, alice)
    page.route("**/v1/contents?*", lambda _: None)
    with page.expect_request("**/v1/contents?*"):
        click_button(page, "Contents…")
    with page.expect_event("requestfailed") as failure:
        click_button(page, "Cancel")
    assert "/v1/contents" in failure.value.url
