// The items of a shared directory: play one, or fetch some.

import { getJson } from "./api.js";
import { createCloseSignal, openDialog } from "./dialog.js";
import { createElement } from "./dom.js";
import { openFetchDialog } from "./file-actions.js";
import { capitalizeText, foldText, formatSize } from "./format.js";
import { createIcon } from "./icons.js";
import { openPlayerDialog } from "./player.js";
import { createButton, createCardRows, createField, createHint, createInput, createName } from "./widgets.js";

/** A waiting request takes one of the browser's six connections. */
const LISTING_TIMEOUT_SECONDS = 20;

export function openContentsDialog(file) {
  let entries = [];
  const selectedPaths = new Set();
  const filterInput = createInput({ type: "search", autofocus: true });
  const list = createElement("div.item-list", { role: "list", "aria-label": "Items" }, createHint("Loading…"));

  function renderEntries() {
    const query = foldText(filterInput.value);
    const matches = entries.filter((entry) => foldText(entry.path).includes(query));
    const rows = matches.length > 0 ? createCardRows(matches, renderEntry) : createHint("No items.");
    list.replaceChildren(createElement("div", {}, rows));
  }

  function renderEntry({ path, kind, size_bytes }) {
    const onchange = ({ target }) => (target.checked ? selectedPaths.add(path) : selectedPaths.delete(path));
    const label = createElement(
      "label.inline.fill",
      {},
      createInput({ type: "checkbox", checked: selectedPaths.has(path), onchange }),
      createIcon(kind === "directory" ? "directory" : "file"),
      createName(path),
    );
    const details = kind === "file" && [
      createElement("span.muted", {}, formatSize(size_bytes)),
      createButton("Play", () => openPlayerDialog(file, path), { variant: "quiet" }),
    ];
    return createElement("div.inline", { role: "listitem" }, label, details);
  }

  function isIncluded(path) {
    return selectedPaths.has(path) || (path.includes("/") && isIncluded(path.slice(0, path.lastIndexOf("/"))));
  }

  function fetchSelection() {
    if (selectedPaths.size === 0) throw new Error("select at least one item");
    const size_bytes = entries.reduce((sum, entry) => sum + (isIncluded(entry.path) ? entry.size_bytes : 0), 0);
    openFetchDialog({ ...file, size_bytes }, [...selectedPaths].map(buildExactPattern));
  }

  const content = [createField("Filter", filterInput), list];
  const dialog = openDialog({
    title: `Contents of “${file.name}”`,
    content,
    submitLabel: "Fetch selected…",
    onSubmit: fetchSelection,
  });
  const parameters = { file: file.file_id, timeout_seconds: LISTING_TIMEOUT_SECONDS };
  getJson("contents", parameters, createCloseSignal(dialog)).then(
    (reply) => {
      ({ entries } = reply);
      filterInput.addEventListener("input", renderEntries);
      renderEntries();
    },
    (error) => list.replaceChildren(createElement("p.form-error", {}, capitalizeText(error.message))),
  );
}

/** After a leading slash, a pattern is an exact path. */
function buildExactPattern(path) {
  return `/${path}`;
}
