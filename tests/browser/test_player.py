"""The page's player, and the items of a directory."""

import subprocess
from pathlib import Path
from urllib.request import urlopen

from playwright.sync_api import Page, expect

from .group import Group, Node, wait_until
from .test_web_page import click_button, get_file_rows, open_page, replace_text, submit_dialog


def encode_movie(path: Path, codec: str, duration_seconds: int) -> None:
    """Its index is at the end of the file."""
    inputs = ["-f", "lavfi", "-i", "testsrc2=size=320x180:rate=12", "-f", "lavfi", "-i", "sine"]
    subprocess.run(["ffmpeg", "-v", "error", *inputs, "-t", str(duration_seconds), "-c:v", codec, path], check=True)


def select_share(group: Group, page: Page, path: Path) -> Node:
    """Shares `path`, selects it in another member's page, and returns the sharer."""
    alice, bob = group.start_node("alice"), group.start_node("bob", config='quota = "1 kB"')
    alice.run_json("share", str(path), "--no-wait")
    open_page(page, bob)
    get_file_rows(page).filter(has_text=path.name).click()
    return alice


def wait_for_position(page: Page, seconds: float) -> None:
    script = "(video, seconds) => video.videoWidth === 320 && !video.seeking && video.currentTime > seconds"
    wait_until(lambda: page.locator("video").evaluate(script, seconds))


def test_play_and_seek(group: Group, page: Page, tmp_path: Path) -> None:
    encode_movie(tmp_path / "cut.mp4", "libx264", 120)
    select_share(group, page, tmp_path / "cut.mp4")
    click_button(page, "Play")
    wait_for_position(page, 0.5)
    page.locator("video").evaluate("video => { video.currentTime = 100; }")
    wait_for_position(page, 100.5)
    expect(page.get_by_role("dialog").get_by_role("status")).to_be_empty()
    click_button(page, "Close")
    expect(page.locator("video")).to_have_count(0)


def test_missing_codec_offers_the_address_until_a_retraction(group: Group, page: Page, tmp_path: Path) -> None:
    (tmp_path / "card").mkdir()
    encode_movie(tmp_path / "card/a.mov", "prores", 1)
    (tmp_path / "card/b.r3d").write_bytes(bytes(5000))
    alice = select_share(group, page, tmp_path / "card")
    click_button(page, "Contents…")
    for name in ["a.mov", "b.r3d"]:
        click_button(page.get_by_role("listitem").filter(has_text=name), "Play")
        player = page.get_by_role("dialog", name=name)
        expect(player).to_contain_text("cannot show this format")
        with urlopen(player.locator("code").inner_text()) as response:
            assert response.read() == (tmp_path / "card" / name).read_bytes()
        click_button(player, "Close")
    alice.run_json("retract", "card")
    expect(page.locator("#file-list [role=option]")).to_have_count(0)
    click_button(page.get_by_role("listitem").filter(has_text="a.mov"), "Play")
    expect(page.get_by_role("dialog", name="a.mov")).to_contain_text("retracted")


def test_fetch_selected_items(group: Group, page: Page, tmp_path: Path) -> None:
    selected_name = "<b>take [1]*.mov"
    (tmp_path / "card/clips").mkdir(parents=True)
    for name in [selected_name, "<b>take 1.mov", "other.mov"]:
        (tmp_path / "card/clips" / name).write_text(name)
    select_share(group, page, tmp_path / "card")
    click_button(page, "Contents…")
    click_button(page, "Fetch selected…")
    expect(page.get_by_role("dialog")).to_contain_text("Select at least one item")
    page.get_by_role("dialog").get_by_label("Filter").fill("TAKE")
    expect(page.get_by_role("dialog").get_by_role("listitem")).to_have_count(2)
    page.get_by_label(f"clips/{selected_name}").check()
    click_button(page, "Fetch selected…")
    replace_text(page, str(tmp_path))
    page.get_by_label("Save as").fill("output")
    submit_dialog(page)
    wait_until((tmp_path / "output").exists)
    assert [path.read_text() for path in (tmp_path / "output/clips").iterdir()] == [selected_name]
