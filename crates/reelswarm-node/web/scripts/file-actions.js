// The commands on files, with their dialogs.

import { postJson } from "./api.js";
import { formatMessage } from "./daemon-messages.js";
import { openConfirmation, openDialog } from "./dialog.js";
import { createElement, replaceControlCharacters } from "./dom.js";
import { formatBaseName, formatSize } from "./format.js";
import { showChange, showError, showNotification } from "./notifications.js";
import { createFileNameInput, createPathPicker, joinPath } from "./path-picker.js";
import { followTransfer, invalidateIndex, state, trackShare, untrackShare, waitForCatchUp } from "./state.js";
import { createField, createHint, createInput } from "./widgets.js";

export function parseTags(text) {
  return [...new Set(text.split(",").map((tag) => tag.trim()))].filter(Boolean);
}

export function createLinkOption(input) {
  return createElement("label.inline", {}, input, "Follow links: include what symbolic links point to outside");
}

export function openShareDialog() {
  if (state.status?.is_removed) showError("This device was removed from the group, so it cannot share.");
  else openShareForm({ title: "Share with the group", tags: [] });
}

/** Shares the next version of `replacedFile`. It suggests `tags`, so that the same subscriptions receive it. */
export function openVersionDialog(replacedFile, tags) {
  openShareForm({ title: `New version of “${replacedFile.name}”`, tags, replaces: replacedFile.file_id });
}

function openShareForm({ title, tags, replaces }) {
  const picker = createPathPicker({ label: "File or directory", shouldListFiles: true, requiresChoice: true });
  const nameInput = createInput({ placeholder: "Same as on disk" });
  const tagsInput = createInput({ placeholder: "dailies, ep104", value: tags.join(", ") });
  const copyCountInput = createInput({ type: "number", min: 2, max: 16, value: 2, required: true });
  const followLinksInput = createInput({ type: "checkbox" });
  const fields = [
    createField("Name", nameInput),
    createField("Tags", tagsInput),
    createField("Copies", copyCountInput),
  ];

  async function shareFile(path, dialog) {
    // The daemon would wait too, but a request that it has received cannot be withdrawn.
    await waitForCatchUp();
    if (!dialog.open) return;
    const name = nameInput.value.trim() || undefined;
    const request = {
      path,
      name,
      replaces,
      tags: parseTags(tagsInput.value),
      copy_count: copyCountInput.valueAsNumber,
    };
    const { file_id, warnings = [] } = await postJson("share", { ...request, follow_links: followLinksInput.checked });
    const displayName = name ?? formatBaseName(path);
    if (!dialog.open) return retractFile({ file_id, name: displayName });
    showNotification(`Sharing “${displayName}”. Keep the original until it is saved. You can stop it in Transfers.`);
    if (warnings.length > 0) showError(warnings.map(formatMessage).join(". "));
    trackShare(file_id, displayName);
    followTransfer();
  }

  const content = [picker.element, createElement("div.field-row", {}, fields), createLinkOption(followLinksInput)];
  const onSubmit = (dialog) => picker.submitPath((path) => shareFile(path, dialog));
  openDialog({ title, content, submitLabel: "Share", onSubmit, isCancellable: true });
}

/** With the patterns in `include`, only the matching items of a directory are fetched. */
export function openFetchDialog(file, include = []) {
  const picker = createPathPicker({ label: "Output directory" });
  // Another member chose the name. It must not leave the directory or create a hidden file such as a shell profile.
  const value = replaceControlCharacters(file.name).replace(/^\.|[\\/]/g, "_");
  const nameInput = createFileNameInput(value);
  const manifestInput = createInput({ type: "checkbox" });

  async function createJob(directory) {
    const path = joinPath(directory, nameInput.value);
    // The user chose a name in a list, so the ID is no request for an unconfirmed share.
    const request = { file: file.file_id, path, should_write_mhl: manifestInput.checked, requires_confirmation: true };
    const { warnings = [] } = await postJson("jobs", { ...request, include });
    showNotification(`Fetching to ${path}. Transfers shows the progress.`);
    if (warnings.length > 0) showError(warnings.map(formatMessage).join(". "));
    followTransfer();
  }

  const hint = createHint(
    `${formatSize(file.size_bytes)}. It appears once it is verified, and never overwrites a file.`,
  );
  const manifestField = createElement("label.inline", {}, manifestInput, "Also write an ASC MHL manifest");
  const content = [hint, picker.element, createField("Save as", nameInput), manifestField];
  openDialog({
    title: `Fetch “${file.name}”`,
    content,
    submitLabel: "Fetch",
    onSubmit: () => picker.submitPath(createJob),
  });
}

export function openRetractDialog(file) {
  openConfirmation({
    title: `Retract “${file.name}”?`,
    explanation:
      "It is removed from every member's list, permanently. Files that were already fetched are not deleted.",
    submitLabel: "Retract",
    onSubmit: () => retractFile(file),
  });
}

async function retractFile({ file_id, name }) {
  showChange(await postJson("retract", { file: file_id }), `Retracted “${name}”.`);
  untrackShare(file_id);
  invalidateIndex();
}

export function openReshareDialog(file) {
  openDialog({
    title: `Reshare “${file.name}”?`,
    content: createHint("Members who joined after it was shared get its key and can fetch it. This cannot be undone."),
    submitLabel: "Reshare",
    onSubmit: async () => {
      const reply = await postJson("reshare", { file: file.file_id });
      showChange(reply, `Reshared “${file.name}” with every current member.`);
    },
  });
}
