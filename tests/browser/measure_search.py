"""Times search and paging in the page of a running daemon, and checks each result against `reelswarm list`."""

import argparse
import json
import os
import random
import shutil
import statistics
import subprocess
from typing import Any

from playwright.sync_api import Page, expect, sync_playwright

# Dispatches `key` to the list, or else enters `search`. Resolves one frame after the first update that follows the
# daemon's reply, with the total duration and the duration of the request.
MEASUREMENT_SCRIPT = """async ({ key, search }) => {
  const list = document.getElementById("file-list");
  const input = document.querySelector(".search-box input");
  const update = Promise.withResolvers();
  const observer = new MutationObserver(update.resolve);
  observer.observe(document.getElementById("file-count"), { childList: true });
  performance.clearResourceTimings();
  const startTime = performance.now();
  if (key) list.dispatchEvent(new KeyboardEvent("keydown", { key }));
  else Object.assign(input, { value: search }).dispatchEvent(new Event("input"));
  await update.promise;
  await new Promise(requestAnimationFrame);
  observer.disconnect();
  const request = performance.getEntriesByType("resource").find(({ name }) => name.includes("/v1/files"));
  return { total_ms: performance.now() - startTime, request_ms: request.duration };
}"""
# With fewer files, one window of results could hold both ends of the list, and paging would send no request.
MIN_FILE_COUNT = 1000


def run_json(data_directory: str, *arguments: str) -> Any:
    command = [os.environ["REELSWARM_BINARY"], "--json", "--data-dir", data_directory, *arguments]
    return json.loads(subprocess.check_output(command))


def check_selection(page: Page, expected: dict[str, Any]) -> None:
    row = page.locator("#file-list [aria-selected=true]")
    expect(row).to_contain_text(expected["name"])
    expect(row).to_be_in_viewport()
    expect(page.locator(".details code")).to_have_text(expected["file_id"][:12])


def print_summary(label: str, samples: list[dict[str, float]]) -> None:
    for field in ["total_ms", "request_ms"]:
        values = [sample[field] for sample in samples]
        print(f"{label} {field}: count {len(values)}, median {statistics.median(values):.0f}, max {max(values):.0f}")


def measure_page(page: Page, files: list[dict[str, Any]]) -> None:
    """`files` is in the page's default order."""
    samples = []
    for key, expected in [("End", files[-1]), ("Home", files[0])] * 3:
        samples.append(page.evaluate(MEASUREMENT_SCRIPT, {"key": key}))
        check_selection(page, expected)
    print_summary("paging", samples)
    print(f"{len(files)} files, {page.locator('#file-list [role=option]').count()} row elements")

    samples = []
    names = [file["name"].lower() for file in random.sample(files, 2)]
    for search in [name[:length] for name in names for length in range(1, len(name) + 1)]:
        matches = files
        for word in search.split():
            matches = [file for file in matches if word in file["name"].lower()]
        samples.append(page.evaluate(MEASUREMENT_SCRIPT, {"search": search}))
        assert page.locator("#file-count").inner_text().split()[0] == f"{len(matches):,}", search
        check_selection(page, matches[0])
    print_summary("search", samples)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", help="of a running daemon with a static index and ASCII file names")
    data_directory = parser.parse_args().data_directory
    files = sorted(run_json(data_directory, "list")["files"], key=lambda file: -file["shared_at"])
    if len(files) < MIN_FILE_COUNT:
        parser.error(f"data_directory lists {len(files)} files, expected at least {MIN_FILE_COUNT}")
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=["--disable-gpu"])
        page = browser.new_page()
        page.goto(run_json(data_directory, "ui", "--no-open")["url"])
        page.locator("#file-list [aria-selected=true]").wait_for()
        measure_page(page, files)


if __name__ == "__main__":
    main()
