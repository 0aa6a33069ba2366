"""Fixtures. `REELSWARM_WEB_DIRECTORY` replaces the embedded scripts and styles with files on disk, for quick edits."""

import os
import re
import shutil
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import Browser, Page, Route, expect, sync_playwright

from .group import TIMEOUT_SECONDS, Group

ASSET_URL_PATTERN = re.compile(r"^http://[^/]+/(scripts|styles)/")


@pytest.fixture(scope="session")
def browser() -> Iterator[Browser]:
    executable_path = shutil.which("chromium")
    assert executable_path, "chromium is not on PATH; install Debian's chromium package"
    expect.set_options(timeout=TIMEOUT_SECONDS * 1000)
    with sync_playwright() as playwright:
        instance = playwright.chromium.launch(executable_path=executable_path, args=["--disable-gpu", "--disable-quic"])
        yield instance
        instance.close()


@pytest.fixture
def group(tmp_path: Path) -> Iterator[Group]:
    instance = Group(tmp_path)
    yield instance
    for node in instance.nodes:
        node.kill_daemon()


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    """Fails the test on a script error, a violation of the security policy or a request to another host."""
    context = browser.new_context(viewport={"width": 1440, "height": 860})
    context.set_default_timeout(TIMEOUT_SECONDS * 1000)
    if "REELSWARM_WEB_DIRECTORY" in os.environ:
        context.route(ASSET_URL_PATTERN, serve_asset)
    instance = context.new_page()
    errors: list[str] = []
    console_messages: list[str] = []
    hosts: set[str | None] = set()
    instance.on("pageerror", lambda error: errors.append(f"{error.message} {error.stack}"))
    instance.on("console", lambda message: console_messages.append(message.text))
    instance.on("request", lambda request: hosts.add(urlsplit(request.url).hostname))
    yield instance
    context.close()
    assert errors == []
    assert [message for message in console_messages if not message.startswith("Failed to load resource")] == []
    assert hosts <= {"127.0.0.1", None}


def serve_asset(route: Route) -> None:
    """Keeps the daemon's headers, so that its security policy still applies."""
    relative_path = urlsplit(route.request.url).path.lstrip("/")
    content = (Path(os.environ["REELSWARM_WEB_DIRECTORY"]) / relative_path).read_bytes()
    route.fulfill(headers=route.fetch().headers | {"content-length": str(len(content))}, body=content)
