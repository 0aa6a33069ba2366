// The searchable list of files. The daemon filters and sorts; the page holds one window of the results.

import { coalesceCalls, getJson, ignoreUnknownFile } from "../api.js";
import { createProjectFilter } from "../audience.js";
import { createElement, patchChildren } from "../dom.js";
import { openShareDialog, parseTags } from "../file-actions.js";
import { formatCount, formatSharer, formatSize, formatTime } from "../format.js";
import { createIcon } from "../icons.js";
import { showNotification } from "../notifications.js";
import { state } from "../state.js";
import { VirtualList } from "../virtual-list.js";
import {
  createBadge,
  createButton,
  createEmptyState,
  createInput,
  createName,
  createSelect,
  createTags,
  createViewHeader,
} from "../widgets.js";
import { createAccessCache } from "./file-access.js";
import { detailsElement, fetchSelectedFile, refreshDetails, showDetails } from "./file-details.js";

const WINDOW_ROW_COUNT = 400;
const SCOPES = { all: "All files", own: "Shared by me", held: "On this device" };
const ORDERS = { newest: "Newest first", private_name: "By name", largest: "Largest first" };

/** The loaded window: `files` starts at index `offset` of the matches of the query `queryKey`. */
let results = { files: [], offset: 0, match_count: 0, queryKey: undefined };
let loadedIndexVersion = 0;
let selectedFile;
/** A new share, which is selected as soon as it is sealed and so has a row. */
let awaitedFileId;

const loadResults = coalesceCalls(async () => {
  const query = getQuery();
  const queryKey = JSON.stringify(query);
  const isNewQuery = queryKey !== results.queryKey;
  const { start, end } = list.getRenderedRange();
  const offset = isNewQuery ? 0 : Math.max(Math.floor((start + end - WINDOW_ROW_COUNT) / 2), 0);
  const page = await getJson("files", { ...query, offset, limit: WINDOW_ROW_COUNT });
  const files = page.match_count === 0 ? await findFilesById(query) : page.files;
  results = { files, match_count: page.match_count || files.length, offset, queryKey };
  updateSelection(isNewQuery);
  renderResults();
  loadAccess();
});
const { loadAccess, getAccess } = createAccessCache(listRenderedFiles, () => list.renderRows());

const searchInput = createInput({
  type: "search",
  placeholder: "Search by name or file ID",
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
const { select: projectSelect, loadProjects } = createProjectFilter({
  "aria-label": "Filter by project",
  onchange: loadResults,
});
const reloadProjects = coalesceCalls(loadProjects);
const orderSelect = createSelect(Object.entries(ORDERS), { "aria-label": "Order", onchange: loadResults });
const summary = createElement("p.muted", { id: "file-count", role: "status" }, "Not loaded");
const emptyState = createElement("div.list-overlay");
const list = new VirtualList({
  id: "file-list",
  label: "Files",
  rowHeight: 46,
  renderCells: (index) => getFile(index) && renderFile(getFile(index)),
  onSelect: (index) => {
    awaitedFileId = undefined;
    selectFile(getFile(index));
  },
  onActivate: () => {
    const isQueryLoaded = results.queryKey === JSON.stringify(getQuery());
    if (isQueryLoaded) fetchSelectedFile();
  },
  onScroll: () => {
    const { start, end } = list.getRenderedRange();
    if (start < end && !(getFile(start) && getFile(end - 1))) loadResults();
    else loadAccess();
  },
});

function getQuery() {
  const text = searchInput.value.trim();
  // A final slash selects a directory of a tree.
  const isPrefix = /[^/]\/$/.test(text);
  return {
    search: isPrefix ? "" : text,
    prefix: isPrefix ? text : undefined,
    tag: parseTags(tagInput.value)
      .map((tag) => `*${tag}*`)
      .join(),
    project: projectSelect.value,
    sharer: scopeSelect.value === "own" ? state.status?.member_id : undefined,
    is_held: scopeSelect.value === "held" || undefined,
    order: orderSelect.value,
  };
}

/** `GET /v1/files` searches only names, so this first resolves the ID prefix in `query.search` to a name. */
async function findFilesById(query) {
  const prefix = query.search.toLowerCase();
  if (!/^[0-9a-f]{8,}$/.test(prefix)) return [];
  const hasPrefix = (file) => file.file_id.startsWith(prefix);
  const version = (await getJson("versions", { file: prefix }).catch(ignoreUnknownFile))?.versions.find(hasPrefix);
  if (!version) return [];
  const filter = { search: version.name, min_shared_at: version.shared_at, max_shared_at: version.shared_at };
  return (await getJson("files", { ...query, ...filter })).files.filter(hasPrefix);
}

function getFile(index) {
  return results.files[index - results.offset];
}

function listRenderedFiles() {
  const { start, end } = list.getRenderedRange();
  return results.files.slice(Math.max(start - results.offset, 0), Math.max(end - results.offset, 0));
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
  if (awaitedFileId) return selectAwaitedFile();
  if (isNewQuery || !selectedFile) return selectFile(getFile(list.selectedIndex));
  const windowIndex = results.files.findIndex((file) => file.file_id === selectedFile.file_id);
  const wasInWindow = results.offset <= list.selectedIndex && list.selectedIndex < results.offset + WINDOW_ROW_COUNT;
  if (windowIndex < 0 && !wasInWindow) return;
  if (windowIndex < 0) reportRetraction(selectedFile);
  list.selectedIndex = windowIndex < 0 ? -1 : results.offset + windowIndex;
  selectFile(results.files[windowIndex]);
}

async function reportRetraction({ file_id, name }) {
  const { is_retracted, is_own } = await getJson("page/file-access", { file_id });
  if (is_retracted && !is_own) showNotification(`The selected file “${name}” was retracted.`);
}

function selectAwaitedFile() {
  const windowIndex = results.files.findIndex((file) => file.file_id === awaitedFileId);
  list.selectedIndex = -1;
  list.renderRows(results.match_count);
  if (windowIndex < 0) selectFile(undefined);
  else list.selectRow(results.offset + windowIndex);
}

/** Resets the filters and the order, which could hide the file's row. */
function revealNewFile() {
  awaitedFileId = state.newFileId;
  state.newFileId = undefined;
  searchInput.value = tagInput.value = projectSelect.value = "";
  scopeSelect.value = "all";
  orderSelect.value = "newest";
  list.element.scrollTop = 0;
  loadResults();
}

function renderResults() {
  const { search, prefix, tag, project, sharer, is_held } = JSON.parse(results.queryKey);
  const isFiltered = search || prefix || tag || project || sharer || is_held;
  summary.textContent = formatCount(results.match_count, isFiltered ? "matching file" : "file");
  const message = isFiltered
    ? createEmptyState("search", "No matching files", "Try fewer words, or clear the filters.")
    : createEmptyState("file", "Nothing is shared yet", "Press S to share a cut or a camera card with the group.");
  patchChildren(emptyState, results.match_count === 0 && message);
  list.renderRows(results.match_count);
}

function renderFile(file) {
  const unsavedShare = state.shares.find((share) => share.file_id === file.file_id && share.state !== "saved");
  const access = getAccess(file);
  const versionNumber = file.project_id ? file.project_version_number : file.version_number;
  return [
    createElement(
      "span.inline.file-name",
      {},
      createIcon(file.is_directory ? "directory" : "file"),
      createName(file.name, file.project_id && !file.private_name ? "span.muted" : "span"),
      file.project_id && createElement("span.badge.project.truncated", {}, file.project ?? "unconfirmed project"),
      unsavedShare && createBadge(unsavedShare.state),
      versionNumber && createBadge(`version ${versionNumber}`),
      scopeSelect.value === "held" && access?.has_output === false && createBadge("sealed copy"),
      file.is_conflicted && createBadge("conflicted"),
      file.is_unconfirmed && createBadge("unconfirmed"),
      createElement("span.file-tags", {}, createTags(file.tags)),
    ),
    createElement("span", {}, formatSize(file.size_bytes)),
    createElement("span.muted.truncated", {}, formatSharer(file.sharer, access?.is_sharer_removed)),
    createElement("span.muted.truncated", {}, formatTime(file.shared_at)),
  ];
}

function refreshView() {
  if (state.newFileId) revealNewFile();
  else if (loadedIndexVersion !== state.indexVersion) loadResults();
  if (loadedIndexVersion !== state.indexVersion) reloadProjects();
  loadedIndexVersion = state.indexVersion;
  list.renderRows();
  refreshDetails();
}

const columnHeadings = ["Name", "Size", "Sharer", "Shared"].map((label) => createElement("span", {}, label));
const searchBox = createElement("div.search-box", {}, createIcon("search"), searchInput);
const listPanel = createElement(
  "div.list-panel",
  {},
  createViewHeader("Files", summary, createButton("Share…", openShareDialog, { variant: "primary", icon: "upload" })),
  createElement("div.toolbar", { role: "search" }, searchBox, tagInput, projectSelect, scopeSelect, orderSelect),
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
