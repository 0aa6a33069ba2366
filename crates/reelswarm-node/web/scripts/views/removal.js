// The dialog that removes a member or a device. It shows the daemon's preview for the chosen options.

import { getJson, postJson } from "../api.js";
import { formatMessage } from "../daemon-messages.js";
import { openDialog } from "../dialog.js";
import { createElement, patchChildren } from "../dom.js";
import { capitalizeText, formatCount, formatId } from "../format.js";
import { showChange } from "../notifications.js";
import { invalidateIndex } from "../state.js";
import { createField, createHint, createRootKeyInput, createSelect } from "../widgets.js";
import { findUnansweredFiles } from "./copy-check.js";
import { describeEffect } from "./unconfirmed.js";

const UNDO_OPTIONS = [
  [0, "None"],
  [3600, "Of the last hour"],
  [86_400, "Of the last day"],
  [604_800, "Of the last 7 days"],
];
const MAX_NAME_COUNT = 5;

export function openRemoval(description, target, needsRootKey) {
  const keptIds = new Set();
  const rootKeyInput = createRootKeyInput();
  const undoSelect = createSelect(UNDO_OPTIONS, { onchange: refreshPreview });
  const forceCheckbox = createElement("input", { type: "checkbox" });
  const consequences = createElement("div.consequences", { role: "status" }, createHint("Loading the consequences…"));
  // It is no part of `consequences`: the removal of a stolen device must not wait for holders that sleep.
  const copyLocations = createElement("div.consequences", { role: "status" });
  let copyCheck = new AbortController();
  const getRequest = () => ({
    ...target,
    kept_devices: [...keptIds],
    undo_since_seconds: Number(undoSelect.value) || undefined,
  });
  /** Resolves to the plan for the latest options once it is shown, or to `undefined` if it could not be loaded. */
  let latestPreview;

  function refreshPreview() {
    const showContent = (plan, ...children) => {
      if (preview === latestPreview) patchChildren(consequences, children);
      return plan;
    };
    const preview = loadPreview(getRequest()).then(
      (reply) => {
        if (preview === latestPreview && dialog.open) checkCopies(reply);
        return showContent(reply.plan, renderConsequences(reply), renderChoices(reply));
      },
      (error) => showContent(undefined, createElement("p.form-error", {}, capitalizeText(error.message))),
    );
    latestPreview = preview;
  }

  async function checkCopies(reply) {
    copyCheck.abort();
    const { signal } = (copyCheck = new AbortController());
    const showContent = (content) => signal.aborted || patchChildren(copyLocations, content);
    const devices = [target.device, ...listRemovedIds(reply.plan)].filter(Boolean);
    showContent(createHint("Asking the other holders of its files…"));
    await findUnansweredFiles({ member: target.member, devices }, signal).then(
      (files) => showContent(renderCopyLocations(reply, files)),
      (error) => showContent(createElement("p.form-error", {}, capitalizeText(error.message))),
    );
  }

  function renderChoices({ plan, candidates }) {
    const removedIds = new Set(listRemovedIds(plan));
    const renderChoice = (device) => {
      const { device_id } = device;
      const onclick = ({ target: checkbox }) => {
        if (checkbox.checked) keptIds.add(device_id);
        else keptIds.delete(device_id);
        refreshPreview();
      };
      const isImplied = !removedIds.has(device_id) && !keptIds.has(device_id);
      const checked = !removedIds.has(device_id);
      return createElement(
        "label.inline",
        { "data-key": `${device_id} ${isImplied}` },
        createElement("input", { type: "checkbox", checked, disabled: isImplied, onclick }),
        `Keep ${describeDevice(device)}`,
        isImplied && " (stays with the kept device that admitted it, unless you remove it separately)",
      );
    };
    const hint = createHint("The devices that it admitted are removed too, unless you keep them.");
    return candidates.length > 0 && [hint, candidates.map(renderChoice)];
  }

  async function removeTarget() {
    const [shownText, request] = [consequences.textContent, getRequest()];
    const shownPlan = await latestPreview;
    if (!shownPlan) {
      refreshPreview();
      throw new Error("nothing was removed, because the consequences could not be loaded");
    }
    if (consequences.textContent !== shownText) {
      throw new Error("nothing was removed yet; review the consequences, and select Remove again");
    }
    // Only the devices are compared: a thief who keeps sharing or retracting must not be able to delay the removal.
    const currentPlan = target.device ? await postJson("remove/preview", request) : shownPlan;
    if (listRemovedIds(currentPlan).join() !== listRemovedIds(shownPlan).join()) {
      refreshPreview();
      await latestPreview;
      throw new Error("nothing was removed yet; its admitted devices changed, so review them and select Remove again");
    }
    const reply = await postJson("remove", {
      ...request,
      is_forced: forceCheckbox.checked,
      root_key_path: rootKeyInput.value || undefined,
    });
    showChange(reply, `Removed ${description}.`);
    invalidateIndex();
    dialog.close();
    const undone = reply.undone_effects.map((effect) => `Undone: ${describeEffect(effect)}`);
    const devices = reply.admitted_devices.map((device) => `Also removed: ${describeDevice(device)}`);
    const sentences = [...devices, describeAdmittedMembers(reply), ...reply.warnings.map(formatMessage), ...undone];
    const hints = sentences.filter(Boolean).map((text) => createHint(text));
    if (hints.length > 0) openDialog({ title: `Removed ${description}`, content: hints });
  }

  refreshPreview();
  const forceLabel = "Stolen or gone for good: do not check for other copies and keys";
  const dialog = openDialog({
    title: `Remove ${description}?`,
    content: [
      createHint(
        "Removal is permanent. A removed device is disconnected and gets no new keys, but keeps what it fetched.",
      ),
      consequences,
      copyLocations,
      createElement("label.inline", {}, forceCheckbox, forceLabel),
      createHint("Without that check, a file whose only copy or key is on a removed device is lost."),
      createField("After a theft, undo its shares and retractions", undoSelect),
      createHint("Undone shares move from Files to “Voided shares”, where an admin can restore them."),
      needsRootKey && createField("Root key file", rootKeyInput),
    ],
    submitLabel: "Remove",
    isDestructive: true,
    onSubmit: removeTarget,
  });
  dialog.addEventListener("close", () => copyCheck.abort());
}

/** Returns the `plan` for `request`, the devices that can be kept, and the listed files of a removed member. */
async function loadPreview(request) {
  const { member, device, kept_devices } = request;
  const [plan, defaultPlan, listing] = await Promise.all([
    postJson("remove/preview", request),
    kept_devices.length > 0 ? postJson("remove/preview", { device }) : undefined,
    member && getJson("files", { sharer: member, order: "newest" }),
  ]);
  return { plan, candidates: (defaultPlan ?? plan).admitted_devices, files: listing?.files ?? [] };
}

function listRemovedIds(plan) {
  return plan.admitted_devices.map(({ device_id }) => device_id);
}

function describeDevice({ device_id, site, addresses }) {
  return [formatId(device_id), site, ...addresses].join(" · ");
}

function describeAdmittedMembers({ admitted_members }) {
  return (
    admitted_members.length > 0 &&
    `The members that it admitted stay: ${admitted_members.join(", ")}. Remove any that you do not recognize.`
  );
}

/** Passes the number and the first names of the files or effects in `items` to `buildSentence`, unless there are none. */
function describeFiles(items, buildSentence) {
  const names = items.slice(0, MAX_NAME_COUNT).map((item) => `“${item.name ?? item.subject_name}”`);
  const suffix = items.length > MAX_NAME_COUNT ? ", …" : "";
  return items.length > 0 && buildSentence(formatCount(items.length, "file"), names.join(", ") + suffix);
}

function renderSentences(sentences) {
  return sentences.map((sentence) => sentence && createElement("p", {}, sentence));
}

function listVoidedShares({ undone_effects }) {
  return undone_effects.filter(({ kind }) => kind === "share");
}

/** Returns those of `files` that `plan` neither voids nor loses. */
function listRemainingFiles(plan, files) {
  const voidedIds = listVoidedShares(plan).map(({ subject_id }) => subject_id);
  const endedIds = new Set([...voidedIds, ...(plan.lost_files ?? []).map(({ file_id }) => file_id)]);
  return files.filter(({ file_id }) => !endedIds.has(file_id));
}

function renderConsequences({ plan, files }) {
  const { lost_files = [], undone_effects, ended_member, warnings } = plan;
  const shares = listVoidedShares(plan);
  const voidedIds = new Set(shares.map(({ subject_id }) => subject_id));
  const restorations = undone_effects.filter(
    ({ kind, subject_id }) => kind === "retraction" && !voidedIds.has(subject_id),
  );
  return renderSentences([
    describeFiles(lost_files, (count, names) => `Without the check, the group loses ${count}: ${names}.`),
    describeFiles(shares, (count, names) => `This voids ${count}: ${names}.`),
    describeFiles(restorations, (count, names) => `This undoes the retraction of ${count}: ${names}.`),
    listRemainingFiles(plan, files).length > 0 &&
      "A removed member cannot retract or reshare, so members who join later get no key until a file is adopted.",
    describeAdmittedMembers(plan),
    ended_member && `This leaves ${ended_member} without a device.`,
    ...warnings.map(formatMessage),
  ]);
}

function renderCopyLocations({ plan, files }, unansweredFiles) {
  const keptFiles = listRemainingFiles(plan, files).filter(({ file_id }) => !unansweredFiles.has(file_id));
  const doubtfulFiles = listRemainingFiles(plan, [...unansweredFiles.values()]);
  const holders = [...new Set(doubtfulFiles.flatMap((file) => file.holders))].sort();
  return renderSentences([
    describeFiles(keptFiles, (count, names) => `The group keeps ${count} of this member: ${names}.`),
    describeFiles(doubtfulFiles, (count, names) => `No other device confirms a copy of ${count} now: ${names}.`),
    holders.length > 0 && `The other listed copies are on devices of ${holders.join(", ")}.`,
  ]);
}
