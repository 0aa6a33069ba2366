// The searchable list of files. The daemon filters and sorts; the page holds one window of the results.

import { coalesceCalls, getJson } from "../api.js";
import { createElement, patchChildren } from "../dom.js";
import { openFetchDialog, openShareDialog } from "../file-actions.js";
import { formatCount, formatSize, formatTime } from "../format.js";
import { createIcon } from "../icons.js";
import { state } from "../state.js";
import { VirtualList } from "../virtual-list.js";
import {
  createBadge,
  createButton,
  createEmptyState,
  createInput,
  createSelect,
  createTags,
  createViewHeader,
} from "../widgets.js";
import { detailsElement, refreshDetails, showDetails } from "./file-details.js";

const WINDOW_ROW_COUNT = 400;
const SCOPES = { all: "All files", own: "Shared by me", held: "On this device" };
const ORDERS = { newest: "Newest first", name: "By name", largest: "Largest first" };

/** The loaded window: `files` starts at index `offset` of the matches of the query `queryKey`. */
let results = { files: [], offset: 0, match_count: 0, queryKey: undefined };
let loadedIndexVersion = 0;
let selectedFile;

const loadResults = coalesceCalls(async () => {
  const query = getQuery();
  const queryKey = JSON.stringify(query);
  const isNewQuery = queryKey !== results.queryKey;
  const { start, end } = list.getRenderedRange();
  const offset = isNewQuery ? 0 : Math.max(Math.floor((start + end - WINDOW_ROW_COUNT) / 2), 0);
  results = { ...(await getJson("files", { ...query, offset, limit: WINDOW_ROW_COUNT })), offset, queryKey };
  updateSelection(isNewQuery);
  renderResults();
});

const searchInput = createInput({
  type: "search",
  placeholder: "Search by name",
  "aria-label": "Search files",
  oninput: loadResults,
  onkeydown: (event) => {
    if (event.isComposing || !["ArrowDown", "Enter"].includes(event.key)) return;
    event.preventDefault();
    list.focusSelection();
  },
});
const tagInput = createInput({
  type: "search",
  placeholder: "Tag",
  "aria-label": "Filter by tag",
  oninput: loadResults,
});
const scopeSelect = createSelect(Object.entries(SCOPES), { "aria-label": "Scope", onchange: loadResults });
const orderSelect = createSelect(Object.entries(ORDERS), { "aria-label": "Order", onchange: loadResults });
const summary = createElement("p.muted", { id: "file-count", role: "status" }, "Not loaded");
const emptyState = createElement("div.list-overlay");
const list = new VirtualList({
  id: "file-list",
  label: "Files",
  rowHeight: 42,
  renderCells: (index) => getFile(index) && renderFile(getFile(index)),
  onSelect: (index) => selectFile(getFile(index)),
  onActivate: () => {
    const isQueryLoaded = results.queryKey === JSON.stringify(getQuery());
    if (selectedFile && !selectedFile.is_unconfirmed && isQueryLoaded) openFetchDialog(selectedFile);
  },
  onScroll: () => {
    const { start, end } = list.getRenderedRange();
    if (start < end && !(getFile(start) && getFile(end - 1))) loadResults();
  },
});

function getQuery() {
  return {
    search: searchInput.value.trim(),
    tag: tagInput.value.trim(),
    sharer: scopeSelect.value === "own" ? state.status?.member_id : undefined,
    is_held: scopeSelect.value === "held" || undefined,
    order: orderSelect.value,
  };
}

function getFile(index) {
  return results.files[index - results.offset];
}

function selectFile(file) {
  selectedFile = file;
  showDetails(file);
}

/** The selection follows its file when other members' shares and retractions shift the rows. */
function updateSelection(isNewQuery) {
  if (isNewQuery) {
    list.element.scrollTop = 0;
    list.selectedIndex = 0;
  }
  if (isNewQuery || !selectedFile) return selectFile(getFile(list.selectedIndex));
  const windowIndex = results.files.findIndex((file) => file.file_id === selectedFile.file_id);
  const wasInWindow = results.offset <= list.selectedIndex && list.selectedIndex < results.offset + WINDOW_ROW_COUNT;
  if (windowIndex < 0 && !wasInWindow) return;
  list.selectedIndex = windowIndex < 0 ? -1 : results.offset + windowIndex;
  selectFile(results.files[windowIndex]);
}

function renderResults() {
  const { search, tag, sharer, is_held } = JSON.parse(results.queryKey);
  const isFiltered = search || tag || sharer || is_held;
  summary.textContent = formatCount(results.match_count, isFiltered ? "matching file" : "file");
  const message = isFiltered
    ? createEmptyState("search", "No matching files", "Try fewer words, or clear the filters.")
    : createEmptyState("file", "Nothing is shared yet", "Press S to share a cut or a camera card with the group.");
  patchChildren(emptyState, results.match_count === 0 && message);
  list.renderRows(results.match_count);
}

function renderFile(file) {
  return [
    createElement(
      "span.inline.file-name",
      {},
      createIcon(file.is_directory ? "directory" : "file"),
      createElement("span.truncated", {}, file.name),
      file.version_number && createBadge(`version ${file.version_number}`),
      file.is_conflicted && createBadge("conflicted"),
      file.is_unconfirmed && createBadge("unconfirmed"),
      createElement("span.file-tags", {}, createTags(file.tags)),
    ),
    createElement("span", {}, formatSize(file.size_bytes)),
    createElement("span.muted.truncated", {}, file.sharer),
    createElement("span.muted.truncated", {}, formatTime(file.shared_at)),
  ];
}

function refreshView() {
  if (loadedIndexVersion !== state.indexVersion) loadResults();
  loadedIndexVersion = state.indexVersion;
  refreshDetails();
}

const columnHeadings = ["Name", "Size", "Sharer", "Shared"].map((label) => createElement("span", {}, label));
const searchBox = createElement("div.search-box", {}, createIcon("search"), searchInput);
const listPanel = createElement(
  "div.list-panel",
  {},
  createViewHeader("Files", summary, createButton("Share…", openShareDialog, { variant: "primary", icon: "upload" })),
  createElement("div.toolbar", { role: "search" }, searchBox, tagInput, scopeSelect, orderSelect),
  createElement("div.column-headings", { "aria-hidden": "true" }, columnHeadings),
  emptyState,
  list.element,
);

export const filesView = {
  name: "files",
  icon: "file",
  element: createElement("div.files-view", {}, listPanel, detailsElement),
  refreshView,
};

export function focusSearch() {
  searchInput.focus();
  searchInput.select();
}
