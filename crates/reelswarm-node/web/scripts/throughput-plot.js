// Displays the recent download and upload rates.

import { createElement } from "./dom.js";
import { formatRate } from "./format.js";
import { HISTORY_DURATION_MS } from "./state.js";

/** The width and height of the SVG's coordinate system. */
const PLOT_SIZE = 1000;
const MIN_AXIS_RATE = 100_000;
const SERIES = [
  { field: "downloadRate", className: "download", label: "Download" },
  { field: "uploadRate", className: "upload", label: "Upload" },
];

export function createRateSummary(samples) {
  const createEntry = ({ field, className, label }) => {
    const value = createElement(`dd.${className}`, {}, formatRate(samples.at(-1)?.[field] ?? 0));
    return createElement("div", {}, createElement("dt.muted", {}, label), value);
  };
  return createElement("dl.rates", {}, SERIES.map(createEntry));
}

export function createThroughputPlot(samples) {
  const peakRate = Math.max(0, ...samples.flatMap((sample) => SERIES.map(({ field }) => sample[field])));
  const axisRate = roundAxisRate(Math.max(peakRate, MIN_AXIS_RATE));
  const createSeries = ({ field, className }) => {
    const points = samples.map((sample) => [
      PLOT_SIZE * (1 - (samples.at(-1).timeMs - sample.timeMs) / HISTORY_DURATION_MS),
      PLOT_SIZE * (1 - sample[field] / axisRate),
    ]);
    const line = `M${points.join("L")}`;
    return [
      createElement(`path.area.${className}`, { d: `${line}V${PLOT_SIZE}H${points[0][0]}z` }),
      createElement(`path.line.${className}`, { d: line }),
    ];
  };
  const attributes = {
    viewBox: `0 0 ${PLOT_SIZE} ${PLOT_SIZE}`,
    preserveAspectRatio: "none",
    role: "img",
    "aria-label": `Throughput plot with a peak of ${formatRate(peakRate)}`,
  };
  const fractions = [1, 0.5, 0];
  const grid = fractions.map((fraction) => `M0 ${fraction * PLOT_SIZE}H${PLOT_SIZE}`).join("");
  const createAxis = (selector, formatLabel) =>
    createElement(
      selector,
      {},
      fractions.map((fraction) => createElement("span", {}, formatLabel(fraction))),
    );
  return createElement(
    "div.plot.muted",
    {},
    createAxis("div.rate-axis", (fraction) => formatRate(fraction * axisRate)),
    createElement(
      "svg",
      attributes,
      createElement("path.grid", { d: grid }),
      samples.length && SERIES.map(createSeries),
    ),
    createAxis("div.time-axis", (fraction) => (fraction ? `${(fraction * HISTORY_DURATION_MS) / 1000} s ago` : "now")),
  );
}

/** Rounds `rate` up to 1, 2 or 5 times a power of ten. */
function roundAxisRate(rate) {
  const magnitude = 10 ** Math.floor(Math.log10(rate));
  return magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= rate);
}
