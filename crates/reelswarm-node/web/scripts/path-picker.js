// A path input with a directory browser. A browser's own file dialog does not reveal paths.

import { coalesceCalls, getJson } from "./api.js";
import { createElement, patchChildren } from "./dom.js";
import { capitalizeText, formatCount, formatPath, formatSize } from "./format.js";
import { createIcon } from "./icons.js";
import { VirtualList } from "./virtual-list.js";
import { createButton, createField, createHint, createInput } from "./widgets.js";

export function joinPath(directory, name) {
  return `${directory.replace(/\/+$/, "")}/${name}`;
}

/** Returns `path` up to and including its last slash. */
function getDirectory(path) {
  return path.slice(0, path.lastIndexOf("/") + 1);
}

/** Pickers with the same `label` start in the directory that was listed last. */
export function createPathPicker({ label, shouldListFiles = false }) {
  const storageKey = `directory:${label}`;
  /** The empty string selects the home directory. */
  let directory = sessionStorage.getItem(storageKey) ?? "";
  let namePrefix = "";
  let allEntries = [];
  let entries = [];

  const input = createInput({
    value: directory,
    required: true,
    autofocus: true,
    pattern: "/.*",
    title: "An absolute path",
    oninput: followInput,
    onkeydown: (event) => {
      if (event.key !== "ArrowDown") return;
      event.preventDefault();
      list.focusSelection();
    },
  });
  const list = new VirtualList({
    id: "directory-entries",
    label: "Directory entries",
    rowHeight: 32,
    renderCells: (index) => renderEntry(entries[index]),
    onSelect: (index) => (input.value = directory + entries[index].name),
    onActivate: (index) => {
      if (entries[index].is_directory) openDirectory(`${directory}${entries[index].name}/`);
      else input.focus();
    },
  });
  const footer = createElement("div");

  function renderEntries() {
    entries = allEntries.filter((entry) => entry.name.toLowerCase().startsWith(namePrefix));
    list.selectedIndex = -1;
    list.element.scrollTop = 0;
    list.renderRows(entries.length);
  }

  const loadDirectory = coalesceCalls(async () => {
    const path = directory;
    const listing = await getJson("directory", { path }).catch((error) => ({ error, entries: [] }));
    if (path !== directory) return;
    if (!listing.error) {
      directory ||= joinPath(formatPath(listing.path), "");
      input.value ||= directory;
      sessionStorage.setItem(storageKey, directory);
    }
    allEntries = listing.entries.filter((entry) => shouldListFiles || entry.is_directory);
    patchChildren(footer, createHint(describeListing(listing)));
    renderEntries();
  });

  function followInput() {
    const typedDirectory = getDirectory(input.value);
    namePrefix = input.value.slice(typedDirectory.length).toLowerCase();
    if (typedDirectory.startsWith("/") && typedDirectory !== directory) {
      directory = typedDirectory;
      allEntries = [];
      loadDirectory();
    }
    renderEntries();
  }

  function openDirectory(path) {
    input.value = path;
    followInput();
  }

  /** Rejects a directory that is merely open, so that one Enter cannot select the home directory. */
  function getExplicitPath() {
    if (input.value.endsWith("/")) throw new Error("select an entry, or remove the final slash to use this directory");
    return input.value;
  }

  const openParent = () => openDirectory(getDirectory(directory.slice(0, -1)) || "/");
  list.element.addEventListener("keydown", (event) => event.key === "Backspace" && openParent());
  input.setSelectionRange(directory.length, directory.length);
  loadDirectory();
  const parentButton = createButton("Parent", openParent, { icon: "parent" });
  const header = createElement("div.field-row", {}, createField(label, input), parentButton);
  return { input, getExplicitPath, element: createElement("div.path-picker", {}, header, list.element, footer) };
}

function renderEntry(entry) {
  return [
    createIcon(entry.is_directory ? "directory" : "file"),
    createElement("span.fill.truncated", {}, entry.name),
    !entry.is_directory && createElement("span.muted", {}, formatSize(entry.size_bytes)),
  ];
}

function describeListing({ error, entries, entry_count }) {
  if (error) return capitalizeText(error.message);
  const omittedCount = entry_count - entries.length;
  if (omittedCount > 0)
    return `${formatCount(omittedCount, "entry", "entries")} not listed. Type the full path instead.`;
  return "Double-click or Enter opens a directory. Backspace opens the parent.";
}
