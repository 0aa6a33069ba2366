// A path input with a directory browser. A browser's own file dialog does not reveal paths.

import { coalesceCalls, getJson, postJson } from "./api.js";
import { openDialog } from "./dialog.js";
import { createElement, patchChildren } from "./dom.js";
import { capitalizeText, foldText, formatCount, formatPath, formatSize } from "./format.js";
import { createIcon } from "./icons.js";
import { VirtualList } from "./virtual-list.js";
import { createButton, createField, createHint, createInput, createName } from "./widgets.js";

export function joinPath(directory, name) {
  return `${directory.replace(/\/+$/, "")}/${name}`;
}

/** Returns `path` up to and including its last slash. */
function getDirectory(path) {
  return path.slice(0, path.lastIndexOf("/") + 1);
}

async function expandHome(path) {
  return /^~(\/|$)/.test(path) ? joinPath(formatPath((await getJson("directory")).path), path.slice(2)) : path;
}

/**
 * Pickers with the same `label` start in the directory that was used last. With `requiresChoice`, that directory is not
 * a default, so that one Enter cannot share the home directory.
 */
export function createPathPicker({ label, shouldListFiles = false, requiresChoice = false }) {
  const storageKey = `directory:${label}`;
  /** The empty string selects the home directory. */
  let directory = sessionStorage.getItem(storageKey) ?? "";
  let hasChoice = false;
  let namePrefix = "";
  let allEntries = [];
  let entries = [];

  const input = createInput({
    value: directory,
    required: true,
    autofocus: true,
    pattern: "~|~?/.*",
    title: "A path that starts with / or ~/",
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
    onSelect: (index) => {
      input.value = directory + entries[index].name;
      hasChoice = true;
    },
    onActivate: (index) => {
      if (entries[index].is_directory) openDirectory(`${directory}${entries[index].name}/`);
      else input.focus();
    },
  });
  const footer = createElement("div");

  function renderEntries() {
    entries = allEntries.filter((entry) => foldText(entry.name).startsWith(namePrefix));
    list.selectedIndex = -1;
    list.element.scrollTop = 0;
    list.renderRows(entries.length);
  }

  const loadDirectory = coalesceCalls(async () => {
    const path = directory;
    const listing = await loadListing(path).catch((error) => ({ error, entries: [] }));
    if (path !== directory) return;
    if (!listing.error) {
      directory ||= joinPath(formatPath(listing.path), "");
      input.value ||= directory;
    }
    allEntries = listing.entries.filter((entry) => shouldListFiles || entry.is_directory);
    patchChildren(footer, createHint(describeListing(listing)));
    renderEntries();
  });

  function followInput() {
    const typedDirectory = getDirectory(input.value);
    namePrefix = foldText(input.value.slice(typedDirectory.length));
    hasChoice = true;
    if (/^~?\//.test(typedDirectory) && typedDirectory !== directory) {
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

  /** Returns the result of `sendPath` for the chosen absolute path, and remembers the directory if that succeeds. */
  async function submitPath(sendPath) {
    if (requiresChoice && !hasChoice) throw new Error("select an entry, open a directory or type a path");
    const path = (await expandHome(input.value)).replace(/(?<=.)\/+$/, "");
    const result = await sendPath(path);
    sessionStorage.setItem(storageKey, shouldListFiles ? directory : joinPath(path, ""));
    return result;
  }

  function openCreationDialog() {
    const nameInput = createFileNameInput();
    async function createDirectory() {
      const path = await expandHome(directory + nameInput.value);
      await postJson("page/directory", { path });
      openDirectory(`${path}/`);
    }
    const content = [createHint(`In ${directory}`), createField("Directory name", nameInput)];
    openDialog({ title: "New directory", content, submitLabel: "Create", onSubmit: createDirectory });
  }

  const openParent = async () => openDirectory(getDirectory((await expandHome(directory)).slice(0, -1)) || "/");
  list.element.addEventListener("keydown", (event) => event.key === "Backspace" && openParent());
  input.setSelectionRange(directory.length, directory.length);
  loadDirectory();
  const parentButton = createButton("Parent", openParent, { icon: "parent", "data-repeatable": true });
  const creationButton = !shouldListFiles && createButton("New directory…", openCreationDialog);
  const header = createElement("div.field-row", {}, createField(label, input), parentButton, creationButton);
  return { submitPath, element: createElement("div.path-picker", {}, header, list.element, footer) };
}

export function createFileNameInput(value) {
  return createInput({ value, required: true, pattern: "[^\\/]+", title: "A name without a slash" });
}

async function loadListing(path) {
  return getJson("directory", { path: await expandHome(path) });
}

function renderEntry(entry) {
  return [
    createIcon(entry.is_directory ? "directory" : "file"),
    createElement("span.inline.fill", {}, createName(entry.name)),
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
