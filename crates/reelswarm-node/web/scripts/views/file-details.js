// The panel of the selected file: commands, versions, durability and delivery.

import { coalesceCalls, getJson } from "../api.js";
import { describeAudience } from "../audience.js";
import { openContentsDialog } from "../contents.js";
import { formatMessage } from "../daemon-messages.js";
import { createElement, patchChildren } from "../dom.js";
import { openFetchDialog, openReshareDialog, openRetractDialog } from "../file-actions.js";
import { capitalizeText, formatCount, formatDuration, formatId, formatSize, formatTime } from "../format.js";
import { openPlayerDialog } from "../player.js";
import { state } from "../state.js";
import {
  createBadge,
  createButton,
  createCopyButton,
  createEmptyState,
  createHint,
  createProgressBar,
  createTags,
} from "../widgets.js";
import { renderRecipients } from "./delivery.js";
import { renderReplacementNotice, renderVersions } from "./file-versions.js";

/** `GET /v1/delivery` queries other devices, so only the sharer's page sends it, and not at every poll. */
const MIN_DELIVERY_INTERVAL_MS = 2000;

const UNCONFIRMED_HINT =
  "A removed device shared this file or its key, and no admin has confirmed that. " +
  "If you trust that device, copy the file ID and run “reelswarm fetch” with it.";

export const detailsElement = createElement("aside.details", { "aria-label": "File details" });

/** `access`, `stack`, `durability` and `delivery` are undefined while they load, and then a reply or an error. */
let selection = { file: undefined, access: undefined, stack: undefined, durability: undefined, delivery: undefined };
let lastDeliveryTimeMs = -Infinity;

const loadAccess = coalesceCalls(async () => {
  await loadSection("access", "page/file-access", "file_id");
  loadLocalDelivery();
  loadDelivery();
});
const loadStack = coalesceCalls(() => loadSection("stack", "versions"));
const loadDurability = coalesceCalls(() => loadSection("durability", "share"));
/** Shows the devices that have the file while a sleeping device delays the count of the fetchers. */
const loadLocalDelivery = coalesceCalls(async () => {
  const target = selection;
  if (!target.access?.is_own || target.delivery) return;
  const reply = await getJson("delivery", { file: target.file.file_id, is_local: true }).catch((error) => error);
  target.delivery ??= reply;
  renderDetails();
});
const loadDelivery = coalesceCalls(async () => {
  if (!selection.access?.is_own || performance.now() - lastDeliveryTimeMs < MIN_DELIVERY_INTERVAL_MS) return;
  lastDeliveryTimeMs = performance.now();
  await loadSection("delivery", "delivery", "file", { is_poll: true });
});

/** `file` is an element of `GET /v1/files`, or undefined. */
export function showDetails(file) {
  if (file?.file_id !== selection.file?.file_id) selection = {};
  selection.file = file;
  renderDetails();
  refreshDetails();
}

export function refreshDetails() {
  loadAccess();
  loadStack();
  loadDurability();
}

export function fetchSelectedFile() {
  if (selection.file && !describeFetchRestriction()) openFetchDialog(selection.file);
}

/** Returns why this device cannot fetch the selected file, or undefined. */
function describeFetchRestriction() {
  const { file, access } = selection;
  if (state.status.is_removed) return "This device was removed from the group, so it cannot fetch or change files.";
  if (file.is_conflicted) return "Two different shares have this file ID. Ask the sharer to share the file again.";
  if (file.is_unconfirmed || access?.is_unconfirmed) return UNCONFIRMED_HINT;
  if (!access?.is_key_missing) return undefined;
  const cause = "This device has no key for this file.";
  if (access.is_outside_project) return `${cause} Only the members of ${describeAudience(file)} can open it.`;
  if (access.is_own) return `${cause} Reshare it on the device that shared it.`;
  if (access.is_sharer_removed) return `${cause} Ask a member who can fetch it to share it again.`;
  return `${cause} Ask ${file.sharer} to reshare it.`;
}

function canFetch(version) {
  if (version.file_id === selection.file.file_id) return !describeFetchRestriction();
  return !version.is_unconfirmed && !state.status.is_removed;
}

async function loadSection(field, route, parameterName = "file", parameters = {}) {
  const target = selection;
  if (!target.file) return;
  target[field] = await getJson(route, { [parameterName]: target.file.file_id, ...parameters }).catch((error) => error);
  renderDetails();
}

function renderDetails() {
  const { file, access, stack, durability, delivery } = selection;
  if (!file) {
    patchChildren(detailsElement, createEmptyState("file", "No file selected", "Its copies and delivery appear here."));
    return;
  }
  const canShare = access?.is_own && !state.status.is_removed;
  patchChildren(
    detailsElement,
    renderSummary(selection, canShare),
    renderSection("Versions", stack, ({ versions }) => renderVersions(file, versions, { canShare, canFetch })),
    renderSection("Pinned copies", durability, renderDurability),
    canShare &&
      renderSection("Delivery", delivery, (reply) => [
        renderRecipients(file, reply),
        reply.sites.map(renderSiteDelivery),
      ]),
  );
}

function renderSection(title, reply, renderReply) {
  const content = reply instanceof Error ? createHint(capitalizeText(reply.message)) : reply && renderReply(reply);
  return createElement(
    "section",
    { "aria-label": title },
    createElement("h3", {}, title),
    content ?? createHint("Loading…"),
  );
}

function renderSummary({ file, access, stack }, canShare) {
  const copyButton = createCopyButton("Copy", file.file_id, { variant: "quiet" });
  const properties = [
    ["Size", formatSize(file.size_bytes) + (file.is_directory ? ", directory" : "")],
    ["Sharer", [file.sharer, access?.is_sharer_removed && createTags(["former member"])]],
    ["For", capitalizeText(describeAudience(file))],
    ["Shared", formatTime(file.shared_at)],
    ["Tags", file.tags.length ? createTags(file.tags) : file.project_id && !file.private_name ? "Hidden" : "None"],
    ["File ID", [createElement("code", {}, formatId(file.file_id)), copyButton]],
  ];
  const renderProperty = ([label, value]) => [createElement("dt", {}, label), createElement("dd.inline", {}, value)];
  const restriction = describeFetchRestriction();
  const disabled = Boolean(restriction);
  const buttons = [
    createButton("Fetch…", fetchSelectedFile, { variant: "primary", icon: "download", disabled }),
    file.is_directory
      ? createButton("Contents…", () => openContentsDialog(file), { disabled })
      : createButton("Play", () => openPlayerDialog(file), { disabled }),
    canShare && [
      createButton("Reshare", () => openReshareDialog(file), { disabled }),
      createButton("Retract", () => openRetractDialog(file), { variant: "danger" }),
    ],
  ];
  return createElement(
    "section",
    {},
    createElement("h2", {}, file.name),
    renderReplacementNotice(file, stack?.versions),
    file.is_unconfirmed && createBadge("unconfirmed"),
    restriction && createHint(restriction),
    createElement("div.inline.file-commands", {}, buttons),
    createElement("dl.properties", {}, properties.map(renderProperty)),
  );
}

function renderDurability(status) {
  const { state: shareState, reason, required_copy_count, copies_by_site, key_holders } = status;
  const sites = Object.entries(copies_by_site);
  const copyCount = sites.reduce((sum, [, count]) => sum + count, 0);
  // Only the sharing device has the receipts that decide between pending and saved.
  const isStateKnown = shareState !== "unknown";
  // In a stale view, the file may be retracted, and its key holders may be unreachable only from this device.
  const advice = state.status.state === "ready" && !state.status.is_removed && key_holders?.advice;
  const heading = createElement("strong.fill", {}, `${copyCount} of ${required_copy_count} required`);
  return [
    createElement("div.inline", {}, heading, isStateKnown && createBadge(shareState)),
    isStateKnown && reason && createHint(formatMessage(reason)),
    advice && createHint(formatMessage(advice)),
    sites.map(([site, count]) => renderSiteValue(site, formatCount(count, "copy", "copies"))),
    status.is_single_site && createHint("No other site has a pinned copy yet."),
    status.unreachable_holders.map(renderUnreachableHolder),
    status.is_single_machine && createHint("Each device counts as a copy, because the group runs on one machine."),
  ];
}

function renderUnreachableHolder({ member, unreachable_seconds, is_counted }) {
  const outage = `The copy of ${member} has been unreachable for ${formatDuration(unreachable_seconds)}`;
  return createHint(is_counted ? `${outage}.` : `${outage}, and is no longer counted.`);
}

function renderSiteDelivery({ site, device_count, complete_count, fetching_count }) {
  const fetching = fetching_count ? `${fetching_count} fetching · ` : "";
  return createElement(
    "div.site-delivery",
    {},
    renderSiteValue(site, `${fetching}on ${complete_count} of ${formatCount(device_count, "device")}`),
    createProgressBar(complete_count, device_count, `Delivery to ${site}`),
  );
}

function renderSiteValue(site, value) {
  const label = createElement("span.fill.truncated", {}, site || "Unknown site");
  return createElement("div.inline", {}, label, createElement("span.muted", {}, value));
}
