"""Projects: their rosters, the audience of a share or a watch, and what an outsider sees."""

import os
from pathlib import Path

from playwright.sync_api import Page, expect

from .group import Group, wait_until
from .test_web_page import get_file_rows, open_page, press_keys


def test_admin_sets_up_a_project_and_an_outsider_sees_no_name(group: Group, page: Page, tmp_path: Path) -> None:
    alice, ben, carla = (group.start_node(name) for name in ["alice", "ben", "carla"])
    open_page(page, alice)
    press_keys(page, "4")
    dialog = page.get_by_role("dialog")
    page.get_by_role("button", name="New project…").click()
    dialog.get_by_label("Project name").fill("<b>Otter</b>")
    dialog.get_by_role("button", name="Create").click()
    row = page.get_by_role("group", name="<b>Otter</b>")
    row.get_by_role("button", name="Members…").click()
    for name in ["alice", "ben"]:
        dialog.get_by_label(name).check()
    expect(dialog).to_contain_text("alice, ben will get later files")
    dialog.get_by_role("button", name="Save").click()
    expect(row).to_contain_text("0 files · alice, ben")

    source_path = tmp_path / "finale.mov"
    source_path.write_bytes(os.urandom(1000))
    press_keys(page, "1", "s")
    dialog.get_by_label("File or directory").fill(str(source_path))
    expect(dialog.get_by_label("Share with")).to_have_value("")
    dialog.get_by_role("button", name="Share", exact=True).click()
    expect(dialog).to_be_visible()
    assert alice.list_file_names() == []
    dialog.get_by_label("Share with").select_option(label="Project <b>Otter</b>")
    expect(dialog).to_contain_text("Only alice, ben can see its name and open it.")
    dialog.get_by_label("Tags").fill("spoiler")
    dialog.get_by_role("button", name="Share", exact=True).click()
    expect(get_file_rows(page)).to_contain_text(["finale.mov<b>Otter</b>"])
    page.get_by_role("button", name="Share new version…").click()
    expect(dialog).to_contain_text("It is shared with project <b>Otter</b>")
    press_keys(page, "Escape")
    group.share_file(alice, "memo.pdf")

    open_page(page, ben)
    expect(get_file_rows(page)).to_have_count(2)
    page.get_by_label("Filter by project").select_option(label="<b>Otter</b>")
    expect(get_file_rows(page)).to_have_count(1)
    details = page.get_by_label("File details")
    expect(details).to_contain_text("finale.mov")
    expect(details).to_contain_text("spoiler")

    open_page(page, carla)
    get_file_rows(page).filter(has_text="project-file-").click()
    expect(details).to_contain_text("Only the members of project <b>Otter</b> can open it.")
    expect(details.get_by_role("button", name="Fetch…")).to_be_disabled()
    expect(page.locator("body")).not_to_contain_text("finale")

    alice.run_json("project", "add", "<b>Otter</b>", "carla")
    open_page(page, alice)
    press_keys(page, "4")
    row.get_by_role("button", name="Reshare mine…").click()
    expect(dialog).to_contain_text("alice, ben, carla get the keys of 1 file")
    dialog.get_by_role("button", name="Reshare").click()
    wait_until(lambda: "finale.mov" in [file.get("private_name") for file in carla.run_json("list")["files"]])


def test_required_audience_pauses_a_watch_until_it_has_one(group: Group, page: Page, tmp_path: Path) -> None:
    alice = group.start_node("alice")
    alice.run_json("project", "create", "otter")
    alice.run_json("project", "add", "otter", "alice")
    (tmp_path / "exports").mkdir()
    alice.run_json("watch", str(tmp_path / "exports"), "--quiet-period", "1")
    open_page(page, alice)
    press_keys(page, "4")
    dialog = page.get_by_role("dialog")
    page.get_by_role("button", name="Require…").click()
    dialog.get_by_role("button", name="Require").click()
    expect(page.get_by_text("Each share and watch must name a project")).to_be_visible()
    page.get_by_role("link", name="Subscriptions").click()
    page.get_by_role("button", name="Choose audience…").click()
    dialog.get_by_label("Share with").select_option(label="Project otter")
    dialog.get_by_role("button", name="Continue watching").click()
    expect(page.get_by_role("group", name="Share every export with project otter")).to_be_visible()

    page.get_by_role("button", name="New subscription…").click()
    (tmp_path / "inbox").mkdir()
    dialog.get_by_label("Output directory").fill(str(tmp_path / "inbox"))
    dialog.get_by_label("Project").select_option(label="otter")
    dialog.get_by_role("button", name="Subscribe").click()
    expect(page.get_by_role("group", name="Fetch every share in project otter")).to_be_visible()


def test_sharer_accepts_the_requests_of_a_hire_and_a_wrap(group: Group, page: Page, tmp_path: Path) -> None:
    alice, ben, carla = (group.start_node(name) for name in ["alice", "ben", "carla"])
    alice.run_json("project", "create", "Otter")
    alice.run_json("project", "add", "Otter", "alice", "ben")
    source_path = tmp_path / "<i>finale.mov"
    source_path.write_bytes(os.urandom(1000))
    alice.run_json("share", str(source_path), "--project", "Otter")
    open_page(page, alice)
    press_keys(page, "4")
    dialog = page.get_by_role("dialog")

    page.get_by_role("button", name="Members…").click()
    dialog.get_by_label("carla").check()
    dialog.get_by_label("Ask the sharers").check()
    dialog.get_by_role("button", name="Save").click()
    expect(dialog).to_have_count(0)
    page.get_by_role("button", name="Requests…").click()
    expect(dialog).to_contain_text("alice has yet to reshare 1 file.")
    dialog.get_by_role("button", name="Close").click()
    page.get_by_role("button", name="Review…").click()
    expect(dialog).to_contain_text("carla will get the keys.")
    expect(dialog.get_by_label("Files")).to_have_text("<i>finale.mov")
    dialog.get_by_role("button", name="Reshare").click()
    wait_until(lambda: "private_name" in carla.run_json("list")["files"][0])
    expect(page.get_by_role("button", name="Review…")).to_have_count(0)

    page.get_by_role("button", name="Close…").click()
    dialog.get_by_role("button", name="Close the project").click()
    page.get_by_role("button", name="Review…").click()
    dialog.get_by_role("button", name="Retract").click()
    wait_until(lambda: not ben.run_json("list")["files"])


def test_admin_adopts_and_discards_the_files_of_a_former_member(group: Group, page: Page) -> None:
    alice, ben, *_ = (group.start_node(name) for name in ["alice", "ben", "carla", "dan"])
    group.share_file(ben, "<i>cut.mov")
    wait_until(lambda: alice.list_file_names() == ["<i>cut.mov"])
    alice.run_json("remove", "ben", "--force")
    alice.run_json("project", "require")
    open_page(page, alice)
    press_keys(page, "4")
    dialog, card = page.get_by_role("dialog"), page.get_by_label("Files of former members")
    card.get_by_role("button", name="Adopt…").click()
    expect(dialog).to_contain_text("No file is selected.")
    dialog.get_by_role("combobox").select_option("everyone")
    expect(dialog).to_contain_text("<i>cut.mov · the whole group")
    dialog.get_by_role("button", name="Adopt").click()
    expect(card).to_contain_text("1 adopted")
    alice.run_json("adopt", "--from", "ben")
    card.get_by_role("button", name="Discard…").click()
    expect(dialog).to_contain_text("<i>cut.mov · adopted by alice")
    dialog.get_by_role("button", name="Discard").click()
    expect(card).to_be_hidden()
    assert [file["sharer"] for file in alice.run_json("list")["files"]] == ["alice"]
