// Line icons on a 20 by 20 grid.

import { createElement } from "./dom.js";

const ICON_PATHS = {
  add: "M10 4v12M4 10h12",
  directory: "M2.5 4.5h5l2 2h8v9h-15z",
  download: "M10 3v10M6 9l4 4 4-4M4 17h12",
  file: "M3 4h14v12H3zM6.5 4v12M13.5 4v12M3 8h3.5M3 12h3.5M13.5 8H17M13.5 12H17",
  fleet: "M3 4h14v9H3zM10 13v3.5M6.5 16.5h7",
  members: "M8 3.5a3 3 0 1 0 0 6 3 3 0 0 0 0-6M2.5 17c0-6 11-6 11 0M13.5 4a3 3 0 0 1 0 5M15.5 13q2 1.2 2 4",
  parent: "M10 16V4M5 9l5-5 5 5",
  search: "M9 3.5a5.5 5.5 0 1 0 0 11 5.5 5.5 0 0 0 0-11M13 13l4 4",
  subscriptions: "M2.5 11 5 4h10l2.5 7v5h-15zM2.5 11H7l1 2h4l1-2h4.5",
  transfers: "M6.5 16V4M3 7.5 6.5 4 10 7.5M13.5 4v12M10 12.5l3.5 3.5 3.5-3.5",
  upload: "M10 13V3M6 7l4-4 4 4M4 17h12",
};

export function createIcon(name) {
  const path = createElement("path", { d: ICON_PATHS[name] });
  return createElement("svg.icon", { viewBox: "0 0 20 20", "aria-hidden": "true" }, path);
}
