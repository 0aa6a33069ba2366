// The dialog that removes a member or a device. It shows the daemon's preview for the chosen options.

import { getJson, postJson } from "../api.js";
import { formatMessage } from "../daemon-messages.js";
import { openDialog } from "../dialog.js";
import { createElement, patchChildren } from "../dom.js";
import { capitalizeText, formatCount, formatId } from "../format.js";
import { showChange } from "../notifications.js";
import { invalidateIndex } from "../state.js";
import { createField, createHint, createRootKeyInput, createSelect } from "../widgets.js";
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
      (reply) => showContent(reply.plan, renderConsequences(reply), renderChoices(reply)),
      (error) => showContent(undefined, createElement("p.form-error", {}, capitalizeText(error.message))),
    );
    latestPreview = preview;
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

  async function removeTarget(dialog) {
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
  openDialog({
    title: `Remove ${description}?`,
    content: [
      createHint(
        "Removal is permanent. A removed device is disconnected and gets no new keys, but keeps what it fetched.",
      ),
      consequences,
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

function describeNames(names, noun) {
  const quotedNames = names.slice(0, MAX_NAME_COUNT).map((name) => `“${name}”`);
  return [formatCount(names.length, noun), quotedNames.join(", ") + (names.length > MAX_NAME_COUNT ? ", …" : "")];
}

function renderConsequences({ plan, files }) {
  const { lost_files = [], undone_effects, ended_member, warnings } = plan;
  const { share: shares = [], retraction: retractions = [] } = Object.groupBy(undone_effects, ({ kind }) => kind);
  const voidedIds = new Set(shares.map(({ subject_id }) => subject_id));
  const lostIds = new Set(lost_files.map(({ file_id }) => file_id));
  const keptFiles = files.filter(({ file_id }) => !voidedIds.has(file_id) && !lostIds.has(file_id));
  const restorations = retractions.filter(({ subject_id }) => !voidedIds.has(subject_id));
  const describeFiles = (items, buildSentence) =>
    items.length > 0 &&
    buildSentence(
      ...describeNames(
        items.map((item) => item.name ?? item.subject_name),
        "file",
      ),
    );
  const sentences = [
    describeFiles(lost_files, (count, names) => `Without the check, the group loses ${count}: ${names}.`),
    describeFiles(shares, (count, names) => `This voids ${count}: ${names}.`),
    describeFiles(restorations, (count, names) => `This undoes the retraction of ${count}: ${names}.`),
    describeFiles(keptFiles, (count, names) => `The group keeps ${count} of this member: ${names}.`),
    keptFiles.length > 0 && "A removed member cannot retract or reshare, so members who join later get no key.",
    describeAdmittedMembers(plan),
    ended_member && `This leaves ${ended_member} without a device.`,
    ...warnings.map(formatMessage),
  ];
  return sentences.map((sentence) => sentence && createElement("p", {}, sentence));
}
