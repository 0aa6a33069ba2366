// Plays a file while it arrives.

import { coalesceCalls, isFileRetracted, postJson } from "./api.js";
import { formatMessage } from "./daemon-messages.js";
import { createCloseSignal, openDialog } from "./dialog.js";
import { createElement, patchChildren } from "./dom.js";
import { capitalizeText } from "./format.js";
import { createCopyButton, createHint } from "./widgets.js";

const RETRACTION_POLL_INTERVAL_MS = 1000;
const UNSUPPORTED_FORMAT_MESSAGE =
  "This browser cannot show this format. Open the address below in mpv, VLC or ffplay.";

/** `path` selects one file of a directory. */
export function openPlayerDialog(file, path) {
  // The user chose a name in a list, so the ID is no request for an unconfirmed share.
  const requestAddress = () => postJson("play", { file: file.file_id, path, requires_confirmation: true }, signal);
  const notice = createElement("div", { role: "status" }, createHint("Waiting for the file…"));
  const showProblem = ({ message }) =>
    patchChildren(notice, createElement("p.form-error", {}, capitalizeText(message)));
  const showUnsupportedFormat = () => showProblem({ message: UNSUPPORTED_FORMAT_MESSAGE });
  const video = createElement("video", {
    controls: true,
    autoplay: true,
    "aria-label": "Player",
    // A browser that lacks only the video codec plays the sound, and reports no error.
    onloadedmetadata: () => {
      const hasPicture = video.videoWidth > 0 || !/\.(mov|mp4|m4v|mkv|mxf|webm)$/i.test(path ?? file.name);
      if (hasPicture) patchChildren(notice);
      else showUnsupportedFormat();
    },
    // The element does not tell a missing codec from an address that has ended.
    onerror: () => {
      video.hidden = true;
      if (video.isConnected) requestAddress().then(showUnsupportedFormat, showProblem);
    },
  });
  const content = createElement("div.player", {}, video, notice);

  function startPlayback({ url, warnings = [] }) {
    if (!content.isConnected) return;
    video.src = url;
    const address = createElement("code.code-block.fill.truncated", {}, url);
    content.append(
      ...warnings.map((warning) => createElement("p.version-notice", {}, formatMessage(warning))),
      createElement("div.inline", {}, address, createCopyButton("Copy address", url)),
    );
  }

  /** Closes the element's connection, which would keep the transfer open. */
  function stopPlayback() {
    clearInterval(retractionTimer);
    video.removeAttribute("src");
    video.load();
  }

  // The element plays what it has buffered, and retries a failed request for 30 s.
  const checkRetraction = coalesceCalls(async () => {
    if (!(await isFileRetracted(file.file_id))) return;
    stopPlayback();
    video.hidden = true;
    showProblem({ message: "This file was retracted." });
  });
  const retractionTimer = setInterval(checkRetraction, RETRACTION_POLL_INTERVAL_MS);
  const signal = createCloseSignal(openDialog({ title: `Play “${path ?? file.name}”`, content }));
  signal.addEventListener("abort", stopPlayback);
  requestAddress().then(startPlayback, showProblem);
}
