// The version stack in the panel of the selected file.

import { createElement } from "../dom.js";
import { openFetchDialog, openVersionDialog } from "../file-actions.js";
import { formatCount, formatSize, formatTime } from "../format.js";
import { createBadge, createButton, createHint, createName } from "../widgets.js";

/** A watch can add hundreds of versions, which would push the other sections out of view. */
const MAX_VERSION_ROW_COUNT = 8;

const FORK_HINT = "Two versions replace the same file. None is the latest until the sharer retracts one of them.";
const UNCONFIRMED_HINT = "A removed device has shared or hidden a version. None is the latest until an admin decides.";

/** `versions` is from `GET /v1/versions` for `file`. */
export function renderVersions(file, versions, { canShare, canFetch }) {
  const latest = versions.find((version) => version.is_latest);
  const isForked = versions.filter((version) => !version.is_replaced && !version.is_unconfirmed).length > 1;
  const isShown = (version, index) =>
    index < MAX_VERSION_ROW_COUNT || !version.is_replaced || version.file_id === file.file_id;
  const shownVersions = versions.toReversed().filter(isShown);
  const omittedCount = versions.length - shownVersions.length;
  const rows = shownVersions.map((version) => renderVersion(version, file, canFetch(version)));
  const hasLinks = versions.some((version) => version.version_number > 1);
  return [
    !latest && createHint(isForked ? FORK_HINT : UNCONFIRMED_HINT),
    hasLinks ? createElement("ol.version-stack", {}, rows) : createHint("This is the only version."),
    omittedCount > 0 && createHint(`“reelswarm versions” lists ${formatCount(omittedCount, "older version")} too.`),
    canShare && createButton("Share new version…", () => openVersionDialog(latest ?? file, file), { icon: "upload" }),
  ];
}

/** `versions` is undefined while it loads. */
export function renderReplacementNotice(file, versions = []) {
  const isReplaced = versions.some((version) => version.file_id === file.file_id && version.is_replaced);
  return isReplaced && createElement("p.version-notice", {}, "A newer version exists.");
}

function renderVersion(version, selectedFile, isFetchable) {
  const heading = createElement(
    "div.inline",
    {},
    createElement("strong", {}, `Version ${version.version_number}`),
    version.is_latest && createBadge("latest"),
    version.is_sealing && createBadge("sealing"),
    version.is_unconfirmed && createBadge("unconfirmed"),
  );
  const details = [
    createName(version.name, "div"),
    createHint(`${formatTime(version.shared_at)} · ${formatSize(version.size_bytes)}`),
  ];
  return createElement(
    "li.inline",
    { "data-key": version.file_id, "aria-current": String(version.file_id === selectedFile.file_id) },
    createElement("div.fill", {}, heading, details),
    createButton("Fetch…", () => openFetchDialog(version), { variant: "quiet", disabled: !isFetchable }),
  );
}
