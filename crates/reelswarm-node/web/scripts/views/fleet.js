// Every current device, with the version, free space and problems that it reports.

import { coalesceCalls, getJson } from "../api.js";
import { createElement, patchChildren } from "../dom.js";
import { capitalizeText, formatSize, formatTime } from "../format.js";
import { createButton, createHint, createViewHeader } from "../widgets.js";
import { createDeviceList } from "./device-list.js";

/** Each load dials every device. */
const RELOAD_INTERVAL_MS = 30_000;
/** Older states are not shown again when the view reopens. */
const MAX_AGE_MS = 2 * RELOAD_INTERVAL_MS;
/** Most devices are `direct`, which has no label. */
const ACCESS_LABELS = { indirect: "accepts no connection", gateway: "gateway" };

const { element: listElement, filterInput, showDevices } = createDeviceList(describeDevice);
const subtitle = createHint("Each device reports its own state.");
let loadTimeMs = 0;

const loadDevices = coalesceCalls(async () => {
  if (Date.now() > loadTimeMs + MAX_AGE_MS) showDevices();
  loadTimeMs = Date.now();
  showDevices((await getJson("devices")).devices);
  patchChildren(subtitle, createElement("span", {}, `As each device reported it on ${formatTime(Date.now() / 1000)}.`));
});

function refreshView() {
  if (Date.now() > loadTimeMs + RELOAD_INTERVAL_MS) loadDevices();
}

function describeDevice({ state, access, version, last_seen_at, free_bytes, problems }) {
  const lastSeen = last_seen_at ? `last seen ${formatTime(last_seen_at)}` : "not seen by this device";
  return {
    properties: [
      ACCESS_LABELS[access],
      version,
      free_bytes !== null && `${formatSize(free_bytes)} free`,
      state === "unreachable" && lastSeen,
    ],
    details: problems.map((problem) => createElement("p.form-error", {}, capitalizeText(problem))),
  };
}

const header = createViewHeader("Fleet", subtitle, filterInput, createButton("Refresh", loadDevices));

export const fleetView = {
  name: "fleet",
  icon: "fleet",
  element: createElement("div.scrolling-view", {}, header, createElement("div.cards", {}, listElement)),
  refreshView,
};
