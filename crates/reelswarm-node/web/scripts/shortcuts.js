// Global keyboard shortcuts and their help dialog.

import { openDialog } from "./dialog.js";
import { createElement } from "./dom.js";

/** Keys that the focused list or dialog handles. */
const LOCAL_SHORTCUTS = [
  { key: "↑ ↓", description: "Select a file; also Page Up, Page Down, Home and End" },
  { key: "Enter", description: "Fetch the selected file" },
  { key: "Esc", description: "Close the dialog, or clear the search" },
];

/** Each of `shortcuts` has a `key`, a `description` and an `onPress` function. */
export function installShortcuts(shortcuts) {
  const allShortcuts = [...shortcuts, { key: "?", description: "Show this list", onPress: openHelpDialog }];

  function openHelpDialog() {
    const entries = [...allShortcuts, ...LOCAL_SHORTCUTS].map(({ key, description }) => [
      createElement("dt", {}, createElement("kbd", {}, key)),
      createElement("dd", {}, description),
    ]);
    openDialog({ title: "Keyboard shortcuts", content: createElement("dl.properties", {}, entries) });
  }

  document.getElementById("shortcut-button").onclick = openHelpDialog;
  document.addEventListener("keydown", (event) => {
    const isTyping = event.target.matches("input, select, textarea");
    if (isTyping || event.ctrlKey || event.metaKey || event.altKey || document.querySelector("dialog[open]")) return;
    const shortcut = allShortcuts.find(({ key }) => key === event.key.toUpperCase());
    if (!shortcut) return;
    event.preventDefault();
    shortcut.onPress();
  });
}
