// The device's status: the summary in the sidebar, and the banners above every view.

import { formatMessage } from "./daemon-messages.js";
import { createElement, patchChildren } from "./dom.js";
import { formatCount, formatSize } from "./format.js";
import { createRateSummary } from "./throughput-plot.js";
import { createBadge, createHint, createProgressBar } from "./widgets.js";

const STATE_WARNINGS = {
  syncing: "Catching up with the group. This page shows the local view, which may be out of date.",
  isolated:
    "Too few devices answer. This page shows the local view, which may be out of date. " +
    "New shares stay pending, and the members listed here get their keys.",
};

function getDeviceState(status, error) {
  if (error) return "disconnected";
  return status.is_removed ? "removed" : status.state;
}

/** Returns nothing for a device that others dial directly. */
function describeConnectivity({ access, broker_ids, forwarded_connection_count }) {
  if (access === "gateway") return `Gateway, forwarding ${formatCount(forwarded_connection_count, "connection")}`;
  if (access !== "indirect") return undefined;
  if (broker_ids.length === 0) return "Accepts no connection, and no device passes dials on to it";
  return `Accepts no connection; reached through ${formatCount(broker_ids.length, "device")}`;
}

export function renderStatus({ status, error, samples }) {
  const deviceState = getDeviceState(status, error);
  // The style sheet hides what is not valid in this state.
  document.body.dataset.state = deviceState;
  const warnings = error ? [error.message] : [STATE_WARNINGS[deviceState], ...status.warnings].filter(Boolean);
  const createBanner = (text) => createElement(error ? "p.banner.failure" : "p.banner", {}, formatMessage(text));
  patchChildren(document.getElementById("banners"), warnings.map(createBanner));
  if (!status) return;

  const { group_name, member, site, stored_bytes, quota_bytes } = status;
  const badge = createBadge(deviceState);
  const connectivity = !error && describeConnectivity(status.connectivity);
  patchChildren(document.getElementById("group-name"), createElement("span", {}, group_name));
  patchChildren(
    document.getElementById("device-status"),
    createElement("div.inline", {}, createElement("strong.fill.truncated", {}, member), badge),
    createHint(`${site} · ${formatSize(stored_bytes)}${quota_bytes ? ` of ${formatSize(quota_bytes)}` : ""} stored`),
    quota_bytes && createProgressBar(stored_bytes, quota_bytes, "Storage quota"),
    connectivity && createHint(connectivity),
    createRateSummary(samples),
  );
}
