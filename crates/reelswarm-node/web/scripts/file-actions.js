// The commands on files, with their dialogs.

import { getJson, postJson } from "./api.js";
import { createAudienceField, describeAudience } from "./audience.js";
import { formatMessage } from "./daemon-messages.js";
import { openConfirmation, openDialog } from "./dialog.js";
import { createElement, patchChildren, replaceControlCharacters } from "./dom.js";
import { formatBaseName, formatId, formatSharer, formatSize, formatTime } from "./format.js";
import { showChange, showError, showNotification } from "./notifications.js";
import { createFileNameInput, createPathPicker, joinPath } from "./path-picker.js";
import { followTransfer, invalidateIndex, state, trackShare, untrackShare, waitForCatchUp } from "./state.js";
import { createField, createHint, createInput } from "./widgets.js";

const CANCELLATIONS_STORAGE_KEY = "cancellations";

/** The shares, as `{ name }`, that were cancelled after their requests were sent and are not retracted yet. */
const cancellations = new Set();
let isUnloading = false;
addEventListener("beforeunload", () => (isUnloading = true));

function storeCancellations() {
  sessionStorage.setItem(CANCELLATIONS_STORAGE_KEY, JSON.stringify([...cancellations]));
}

/** Reports the cancellations that a reload has interrupted. */
export function reportLostCancellations() {
  JSON.parse(sessionStorage.getItem(CANCELLATIONS_STORAGE_KEY) ?? "[]").forEach(reportLostCancellation);
  storeCancellations();
}

function reportLostCancellation({ name }) {
  showError(`Sharing “${name}” could not be cancelled. If it appears in Files or Transfers, retract it there.`);
}

/** Retracts the share that `pendingReply` will announce. */
async function cancelShare(pendingReply, name) {
  const cancellation = { name };
  const notice = showError(`Sharing “${name}” is not cancelled until the daemon answers. Keep this page open.`);
  cancellations.add(cancellation);
  storeCancellations();
  await pendingReply.then(
    ({ file_id }) => retractFile({ file_id, name }).catch(() => reportLostCancellation(cancellation)),
    (error) => error.kind === "daemon_not_running" && reportLostCancellation(cancellation),
  );
  notice.remove();
  // A reload also fails the request, and the next page has to report that.
  if (isUnloading) return;
  cancellations.delete(cancellation);
  storeCancellations();
}

/** Tells `file` from others with the same name. */
function describeFile({ size_bytes, sharer, shared_at, file_id }) {
  return [formatSize(size_bytes), sharer, formatTime(shared_at), formatId(file_id)].filter(Boolean).join(" · ");
}

export function parseTags(text) {
  return [...new Set(text.split(",").map((tag) => tag.trim()))].filter(Boolean);
}

export function createRecipientsInput(attributes) {
  return createInput({ placeholder: "ben, device:suite-3, site:paris", ...attributes });
}

export function createLinkOption(input) {
  return createElement("label.inline", {}, input, "Follow links: include what symbolic links point to outside");
}

export function openShareDialog() {
  if (state.status?.is_removed) showError("This device was removed from the group, so it cannot share.");
  else openShareForm({ title: "New share", tags: [] });
}

/** Shares the next version of `replacedFile`. It suggests the tags of another version, so that the same subscriptions receive it. */
export function openVersionDialog(replacedFile, { tags, project, project_id }) {
  const audience = {
    element: createHint(`It is shared with ${describeAudience({ project, project_id })}, like the earlier versions.`),
    getParameters: () => ({ everyone: !project_id }),
  };
  openShareForm({ title: `New version of “${replacedFile.name}”`, tags, audience, replaces: replacedFile.file_id });
}

function openShareForm({ title, tags, replaces, audience = createAudienceField() }) {
  const picker = createPathPicker({ label: "File or directory", shouldListFiles: true, requiresChoice: true });
  const nameInput = createInput({ placeholder: "Same as on disk" });
  const tagsInput = createInput({ placeholder: "dailies, ep104", value: tags.join(", ") });
  const copyCountInput = createInput({ type: "number", min: 2, max: 16, value: 2, required: true });
  const recipientsInput = createRecipientsInput();
  const followLinksInput = createInput({ type: "checkbox" });
  const fields = [
    createField("Name", nameInput),
    createField("Tags", tagsInput),
    createField("Copies", copyCountInput),
  ];

  async function shareFile(path, dialog) {
    // A request cannot be withdrawn, so it is not sent to a daemon that is catching up or suspended.
    await waitForCatchUp();
    await getJson("status");
    const audienceParameters = await audience.getParameters();
    if (!dialog.open) return;
    const name = nameInput.value.trim() || undefined;
    const request = {
      path,
      name,
      replaces,
      ...audienceParameters,
      tags: parseTags(tagsInput.value),
      recipients: parseTags(recipientsInput.value),
      copy_count: copyCountInput.valueAsNumber,
    };
    const pendingReply = postJson("share", { ...request, follow_links: followLinksInput.checked });
    const displayName = name ?? formatBaseName(path);
    const onClose = () => cancelShare(pendingReply, displayName);
    dialog.addEventListener("close", onClose);
    const reply = await pendingReply.finally(() => dialog.open && dialog.removeEventListener("close", onClose));
    if (!dialog.open) return;
    const { file_id, warnings = [] } = reply;
    const message = `Sharing “${displayName}”. Keep the original until it is saved. You can stop it in Transfers.`;
    trackShare(file_id, displayName, showNotification(message));
    if (warnings.length > 0) showError(warnings.map(formatMessage).join(". "));
    followTransfer();
  }

  const fieldRow = createElement("div.field-row", {}, fields);
  const content = [
    picker.element,
    audience.element,
    fieldRow,
    createField("Send to (optional)", recipientsInput),
    createLinkOption(followLinksInput),
  ];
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

  const describeFetch = (sharer) =>
    `${describeFile({ ...file, sharer })}. It appears once it is verified, and never overwrites a file.`;
  const hint = createHint(describeFetch(file.sharer));
  getJson("page/file-access", { file_id: file.file_id }).then(
    ({ is_sharer_removed }) =>
      file.sharer &&
      patchChildren(hint, createElement("span", {}, describeFetch(formatSharer(file.sharer, is_sharer_removed)))),
    // The submission reports a stopped daemon.
    () => {},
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
  const [joined, members] = file.project_id
    ? [`joined ${describeAudience(file)}`, "the present members of its project"]
    : ["joined", "every current member"];
  openDialog({
    title: `Reshare “${file.name}”?`,
    content: createHint(
      `Members who ${joined} after it was shared get its key and can fetch it. This cannot be undone.`,
    ),
    submitLabel: "Reshare",
    onSubmit: async () => {
      const reply = await postJson("reshare", { file: file.file_id });
      showChange(reply, `Reshared “${file.name}” with ${members}.`);
    },
  });
}
