// A filterable list of devices with their states, for the Fleet view and for the delivery of a file.

import { createElement, patchChildren } from "../dom.js";
import { foldText, formatId } from "../format.js";
import { createBadge, createCardRow, createCardRows, createHint, createInput } from "../widgets.js";

/** Summarizes `devices` as in "2 unreachable · 5 healthy", in the order in which their states first occur. */
export function formatStateCounts(devices) {
  const groups = [...Map.groupBy(devices, ({ state }) => state)];
  return groups.map(([state, { length }]) => `${length.toLocaleString("en")} ${formatState(state)}`).join(" · ");
}

export function formatState(state) {
  return state.replace("_", " ");
}

/** `describeDevice(device)` returns its further `properties` as strings, and any `details` as elements. */
export function createDeviceList(describeDevice) {
  const element = createElement("section.card.device-list", { "aria-label": "Devices" });
  const filterInput = createInput({
    type: "search",
    placeholder: "Name, member, site or state",
    "aria-label": "Filter devices",
    oninput: () => showDevices(devices),
  });
  /** Undefined while they load. */
  let devices;

  function isMatch({ name, member, site, state, device_id }) {
    const text = foldText([name, member, site].join(" "));
    // Only the start of a state matches, so that "healthy" excludes "unhealthy".
    const isWordMatch = (word) =>
      text.includes(word) || [...state.split("_"), device_id].some((field) => field.startsWith(word));
    return foldText(filterInput.value).split(" ").every(isWordMatch);
  }

  function renderDevice(device) {
    const { device_id, name, member, site, state } = device;
    const { properties, details } = describeDevice(device);
    const summary = [member, site, name && formatId(device_id), ...properties].filter(Boolean).join(" · ");
    return createCardRow({
      key: device_id,
      title: name ?? formatId(device_id),
      details: [createHint(summary), details],
      buttons: createBadge(formatState(state)),
    });
  }

  function showDevices(newDevices) {
    devices = newDevices;
    const matches = devices?.filter(isMatch) ?? [];
    const heading = devices ? formatStateCounts(matches) || "No devices" : "Asking the devices…";
    patchChildren(element, createElement("h2", {}, heading), createCardRows(matches, renderDevice));
  }

  showDevices();
  return { element, filterInput, showDevices };
}
