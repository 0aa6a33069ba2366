"""Times the web page in Chromium, from an input event to the first frame that shows its result."""

import random
import shlex
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from playwright.sync_api import Page, sync_playwright

from bench.cluster import Cluster
from bench.network import Host

# Before the first input, the time is that of the navigation.
INPUT_TIME_SCRIPT = """window.inputTimeMs = 0;
for (const type of ["keydown", "click", "input"])
  addEventListener(type, (event) => (window.inputTimeMs = event.timeStamp), { capture: true });"""
WAIT_SCRIPT = """async ([selector, text]) => {
  const deadlineMs = performance.now() + 60000;
  do {
    if (performance.now() > deadlineMs) throw new Error(`${selector} lacks ${text}: ${document.body.innerText}`);
    await new Promise(requestAnimationFrame);
  } while (!document.querySelector(selector)?.textContent.includes(text));
  return performance.now() - window.inputTimeMs;
}"""
SELECTED_ROW = "#file-list [aria-selected=true]"


class TimedPage:
    def __init__(self, page: Page, durations_ms: dict[str, float]) -> None:
        self._page, self._durations_ms = page, durations_ms

    def measure_queries(self, files: list[dict[str, Any]]) -> None:
        """`files` is in the page's default order."""
        self._page.locator("#file-list").press("End")
        self.time_text("paging", ".details code", files[-1]["file_id"][:12])
        name = random.choice(files)["name"]
        match_count = sum(name in file["name"] for file in files)
        self._page.get_by_label("Search files").fill(name)
        self.time_text("search", "#file-count", f"{match_count:,} matching")

    def measure_share(self, path: Path) -> None:
        self._click_button("Share…")
        self._page.locator("dialog").get_by_label("Name").fill(f"own-{path.name}")
        self._submit_dialog(str(path))
        self.time_text("share", "#notifications", "” is saved")
        self._page.get_by_label("Search files").fill(f"own-{path.name}")
        self.time_text("delivery", "[aria-label=Delivery]", "device")
        self._click_button("Reshare")
        self._page.locator("dialog [type=submit]").press("Enter")
        self.time_text("reshare", "#notifications", "Reshared")
        self._click_button("Retract")
        self._page.locator("dialog [type=submit]").press("Enter")
        self.time_text("retract", ".details", "No file selected")

    def measure_fetch(self, name: str, directory: Path) -> None:
        self._page.get_by_label("Search files").fill(name)
        self._page.locator(SELECTED_ROW, has_text=name).wait_for()
        self._click_button("Fetch…")
        # The queue becomes visible without an input event, which would restart the clock.
        self._page.evaluate("location.hash = 'transfers'")
        self._submit_dialog(str(directory))
        self.time_text("fetch", "[aria-label=Finished]", name)

    def measure_administration(self, name: str, directory: Path) -> None:
        self._page.keyboard.press("4")
        self.time_text("members", ".scrolling-view:not([hidden])", "this device")
        self._click_button("Invite member…")
        self._submit_dialog(name)
        self.time_text("invite", "#invitation-token", "reelswarm-invite")
        self._click_button("Close")
        self._page.keyboard.press("3")
        for feature, button_name, title in [
            ("subscribe", "New subscription…", "Subscriptions"),
            ("watch", "Watch directory…", "Watched directories"),
        ]:
            self._click_button(button_name)
            self._page.locator("dialog").get_by_label("Tag").fill(name)
            self._submit_dialog(str(directory))
            self.time_text(feature, f"section[aria-label='{title}']", str(directory))
            self._click_button("Remove…")
            self._click_button("Remove")
            self._page.get_by_text(f"No {title.lower()}").wait_for()

    def time_text(self, feature: str, selector: str, text: str) -> None:
        self._durations_ms[feature] = self._page.evaluate(WAIT_SCRIPT, [selector, text])

    def _click_button(self, name: str) -> None:
        self._page.get_by_role("button", name=name, exact=True).click()

    def _submit_dialog(self, text: str) -> None:
        field = self._page.locator("dialog input").first
        field.fill(text)
        field.press("Enter")


@contextmanager
def open_web_page(cluster: Cluster, host: Host, durations_ms: dict[str, float]) -> Iterator[TimedPage]:
    """The page is on the loopback interface of `host`, so the browser runs in its network namespace."""
    launcher_path = cluster.directories[host.index] / "chromium"
    launcher_path.write_text(f'#!/bin/sh\nexec {shlex.join(host.wrap_command(["chromium"]))} "$@"\n')
    launcher_path.chmod(0o700)
    url = cluster.run_json(host, "ui", "--no-open")["url"]
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=launcher_path, args=["--disable-gpu"])
        page = browser.new_page(viewport={"width": 1440, "height": 860})
        page.add_init_script(INPUT_TIME_SCRIPT)
        page.goto(url, wait_until="commit")
        timed_page = TimedPage(page, durations_ms)
        timed_page.time_text("load", SELECTED_ROW, "")
        yield timed_page
        browser.close()
