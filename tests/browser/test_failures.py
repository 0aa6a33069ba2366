"""The page while the daemon, a volume or the group is unavailable, and after a refusal."""

import os
import re
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from playwright.sync_api import Page, expect

from .group import Group, Node, wait_until
from .test_web_page import click_button, get_file_rows, open_page, press_keys, replace_text, submit_dialog


@pytest.fixture
def mount_point(tmp_path: Path) -> Iterator[Path]:
    path = tmp_path / "raid"
    path.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "tmpfs", path], check=False).returncode != 0:
        pytest.skip("mounting a tmpfs needs root")
    yield path
    if os.path.ismount(path):
        subprocess.run(["umount", "--lazy", path], check=True)


def start_slow_fetcher(group: Group) -> Node:
    """Returns a node that needs 5 minutes to fetch `reel.mov`."""
    alice, bob = group.start_node("alice", config='lan_rate_limit = "200 kB/s"'), group.start_node("bob")
    group.share_file(alice, "reel.mov", size_bytes=60_000_000)
    wait_until(bob.list_file_names)
    return bob


def test_nothing_looks_live_while_the_daemon_is_suspended_or_stopped(group: Group, page: Page, tmp_path: Path) -> None:
    bob = start_slow_fetcher(group)
    bob.run_json("fetch", "reel.mov", "--no-wait", "--output", str(tmp_path / "reel.mov"))
    open_page(page, bob)
    press_keys(page, "2")
    for signal_number, expected_banner in [(signal.SIGSTOP, "is not responding"), (signal.SIGTERM, "does not answer")]:
        expect(page.get_by_role("region", name="Queue")).to_contain_text("left", use_inner_text=True)
        expect(page.locator("#device-status")).to_contain_text("Ready")
        bob.process.send_signal(signal_number)
        expect(page.locator("#banners")).to_contain_text(expected_banner)
        assert not re.search("Running|Ready|B/s| left", page.locator("body").inner_text())
        bob.process.send_signal(signal.SIGCONT)


def test_outcomes_appear_in_another_view_and_failures_stay(group: Group, page: Page, tmp_path: Path) -> None:
    alice = group.start_node("alice")
    group.share_file(alice, "cut.mov")
    directories = [tmp_path / f"inbox-{index}" for index in range(4)]
    for directory in directories:
        directory.mkdir()
        alice.run_json("subscribe", str(directory))
        directory.rmdir()
    page.clock.install()
    with page.expect_response("**/v1/jobs?"):
        open_page(page, alice)
    failures = page.locator(".notification.failure")
    expect(failures).to_have_count(4)
    click_button(failures.last, "Dismiss")
    alice.run_json("fetch", "cut.mov", "--no-wait", "--output", str(tmp_path / "cut.mov"))
    expect(page.get_by_role("log")).to_contain_text("Fetched and verified “cut.mov”")
    page.clock.fast_forward(60_000)
    expect(page.get_by_role("log")).not_to_contain_text("Fetched")
    expect(failures).to_have_count(3)


def test_unmounted_volume_is_reported_for_a_fetch_and_a_rule(mount_point: Path, group: Group, page: Page) -> None:
    bob = start_slow_fetcher(group)
    bob.run_json("subscribe", str(mount_point), "--tag", "dailies")
    bob.run_json("fetch", "reel.mov", "--no-wait", "--output", str(mount_point / "reel.mov"))
    open_page(page, bob)
    wait_until(lambda: any(mount_point.iterdir()))
    subprocess.run(["umount", "--lazy", mount_point], check=True)
    failures = page.locator(".notification.failure")
    expect(failures.filter(has_text="fetch “reel.mov”")).to_be_visible()
    expect(failures.filter(has_text="The subscription")).to_contain_text("not mounted")
    assert list(mount_point.iterdir()) == []


def test_isolated_device_gives_no_repair_advice_and_can_force_a_removal(group: Group, page: Page) -> None:
    alice, bob = group.start_node("alice"), group.start_node("bob")
    group.share_file(bob, "cut.mov")
    wait_until(alice.list_file_names)
    bob.kill_daemon()
    alice.process.terminate()
    alice.process.wait()
    alice.start_daemon()
    wait_until(lambda: alice.get_state() == "isolated")
    open_page(page, alice)
    copies = page.get_by_role("region", name="Pinned copies")
    expect(copies).to_contain_text("required")
    assert "derive the key" not in copies.inner_text()

    press_keys(page, "4")
    click_button(page.get_by_role("group", name="bob"), "Remove…")
    expect(page.get_by_role("dialog")).to_contain_text("cut.mov")
    click_button(page, "Remove")
    expect(page.get_by_role("alert")).to_contain_text("select “Stolen or gone for good”")
    page.get_by_label("Stolen or gone for good").check()
    click_button(page, "Remove")
    expect(page.locator("#notifications")).to_contain_text("Removed bob")


def test_refusals_use_the_terms_of_the_page(group: Group, page: Page) -> None:
    alice = group.start_node("alice")
    open_page(page, alice)
    press_keys(page, "3")
    click_button(page, "Watch directory…")
    replace_text(page, "~")
    page.get_by_label("Quiet period").fill("45")
    submit_dialog(page)
    assert alice.run_json("watches")["rules"][0]["rule"]["quiet_period"] == "45s"

    click_button(page, "Watch directory…")
    replace_text(page, "~")
    press_keys(page, "Enter")
    expect(page.get_by_role("alert")).to_have_text("Another rule has the same directory and filters; remove it first")
    press_keys(page, "Escape")
    click_button(page, "New subscription…")
    replace_text(page, str(group.directory / "inbox"))
    (group.directory / "inbox").mkdir()
    page.get_by_role("textbox", name="Sharer").fill("pass --force")
    press_keys(page, "Enter")
    expect(page.get_by_role("alert")).to_have_text('No member matches "pass --force"')


def test_double_click_cancels_one_job_which_can_be_retried(group: Group, page: Page, tmp_path: Path) -> None:
    bob = start_slow_fetcher(group)
    for name in ("first.mov", "reel.mov"):
        bob.run_json("fetch", "reel.mov", "--no-wait", "--output", str(tmp_path / name))
    for job in bob.run_json("jobs")["jobs"]:
        bob.run_json("jobs", "pause", str(job["job_id"]))
    open_page(page, bob)
    get_file_rows(page).dblclick()
    replace_text(page, str(tmp_path))
    press_keys(page, "Enter")
    expect(page.get_by_role("alert")).to_contain_text("Another fetch already writes")
    click_button(page, "Cancel")

    page.get_by_role("link", name="Transfers").click()
    queued_jobs = page.get_by_role("region", name="Queue").get_by_role("group")
    click_button(queued_jobs.first, "Cancel")
    expect(queued_jobs).to_have_count(1)
    page.mouse.down(click_count=2)
    page.mouse.up(click_count=2)
    click_button(page.get_by_role("group", name="first.mov"), "Retry")
    expect(queued_jobs).to_have_count(2)
    assert [job["state"] for job in bob.run_json("jobs")["jobs"]].count("cancelled") == 1
