// Small stateless elements that the views share.

import { createElement } from "./dom.js";
import { capitalizeText } from "./format.js";
import { createIcon } from "./icons.js";

const COPY_CONFIRMATION_DURATION_MS = 1500;
/** Bounds the time of one update; the queue can hold 10,000 jobs. */
export const MAX_CARD_ROW_COUNT = 100;
/** Covers a version or frame number and an extension, as in "_v12_FINAL.mov". */
const NAME_SUFFIX_LENGTH = 14;
const GRAPHEME_SEGMENTER = new Intl.Segmenter();

/** `variant` is "primary", "secondary", "quiet" or "danger". */
export function createButton(label, onclick, { variant = "secondary", icon, ...attributes } = {}) {
  const allAttributes = { type: "button", onclick, "data-key": label, ...attributes };
  return createElement(`button.${variant}`, allAttributes, icon && createIcon(icon), label);
}

export function createCopyButton(label, text, options) {
  const copyText = async ({ currentTarget }) => {
    await navigator.clipboard.writeText(text);
    currentTarget.textContent = "Copied";
    setTimeout(() => (currentTarget.textContent = label), COPY_CONFIRMATION_DURATION_MS);
  };
  return createButton(label, copyText, options);
}

/** The style sheet selects the color by `state`. */
export function createBadge(state) {
  return createElement("span.badge", { "data-state": state }, capitalizeText(state));
}

/** A name that does not fit loses its middle, because versions of a file differ at the end. */
export function createName(name, tag = "span") {
  if (name.length <= NAME_SUFFIX_LENGTH) return createElement(`${tag}.truncated`, {}, name);
  const { index } = GRAPHEME_SEGMENTER.segment(name).containing(name.length - NAME_SUFFIX_LENGTH);
  const prefix = createElement("span.truncated", {}, name.slice(0, index));
  return createElement(`${tag}.split-name`, {}, prefix, createElement("span", {}, name.slice(index)));
}

export function createTags(tags) {
  return tags.map((tag) => createElement("span.tag.truncated", {}, tag));
}

export function createProgressBar(value, maximum, label) {
  return createElement("progress", { value, max: Math.max(maximum, 1), "aria-label": label });
}

export function createHint(text) {
  return createElement("p.muted", {}, text);
}

export function createField(label, control) {
  return createElement("label.field", {}, createElement("span", {}, label), control);
}

export function createInput(attributes) {
  return createElement("input", { autocomplete: "off", spellcheck: "false", ...attributes });
}

/** `options` is a list of [value, label]. */
export function createSelect(options, attributes = {}) {
  const elements = options.map(([value, label]) => createElement("option", { value }, label));
  return createElement("select", attributes, elements);
}

export function createViewHeader(title, subtitle, ...buttons) {
  const heading = createElement("div.fill", {}, createElement("h1", { tabindex: -1 }, title), subtitle);
  return createElement("header.view-header", {}, heading, buttons);
}

export function createEmptyState(icon, title, hint) {
  return createElement("div.empty-state", {}, createIcon(icon), createElement("strong", {}, title), createHint(hint));
}

export function createCard(title, ...children) {
  const attributes = { "aria-label": title, "data-key": title };
  return createElement("section.card", attributes, createElement("h2", {}, title), children);
}

export function createCardRow({ key, title, labels, details, buttons }) {
  const heading = createElement("div.inline", {}, createName(title, "strong"), labels);
  const attributes = { "data-key": key, role: "group", "aria-label": title };
  return createElement("div.card-row", attributes, createElement("div.fill", {}, heading, details), buttons);
}

/** Renders at most `MAX_CARD_ROW_COUNT` of `items`, and the number of the others. */
export function createCardRows(items, renderItem) {
  const omittedCount = items.length - MAX_CARD_ROW_COUNT;
  const footer = omittedCount > 0 && createElement("p.card-row.muted", {}, `${omittedCount} more not shown`);
  return [items.slice(0, MAX_CARD_ROW_COUNT).map(renderItem), footer];
}

export function createRootKeyInput() {
  return createInput({
    placeholder: "Absolute path, unless this device stores the key",
    pattern: "/.*",
    title: "An absolute path",
  });
}
