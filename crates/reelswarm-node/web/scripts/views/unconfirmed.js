// What removed devices have signed that their removals did not include, for an admin to confirm or reject.

import { coalesceCalls, getJson, postJson } from "../api.js";
import { createCloseSignal, openConfirmation } from "../dialog.js";
import { createElement, patchChildren } from "../dom.js";
import { formatId } from "../format.js";
import { showChange, showError } from "../notifications.js";
import { invalidateIndex, state } from "../state.js";
import {
  createButton,
  createCard,
  createCardRow,
  createCardRows,
  createField,
  createHint,
  createRootKeyInput,
} from "../widgets.js";
import { findUnansweredFiles } from "./copy-check.js";

const ACTIONS = {
  suspension: "Removed",
  admission: "Admitted",
  share: "Shared",
  retraction: "Retracted",
  rejection: "Rejected the changes by",
  revocation: "Hid",
  reshare: "Reshared",
  restoration: "Restored",
};
/** What each decision does to the subject of an effect. */
const CONSEQUENCES = {
  suspension: { confirm: "is removed for good", reject: "regains access" },
  admission: { confirm: "stays out of the group", reject: "stays out of the group" },
  share: { confirm: "becomes an ordinary file", reject: "disappears from Files" },
  retraction: { confirm: "is deleted for good", reject: "returns to Files" },
  rejection: { confirm: "has its changes undone", reject: "keeps its changes" },
  revocation: { confirm: "stays hidden", reject: "is no longer hidden by it" },
  reshare: { confirm: "stays readable for later joiners", reject: "is no longer readable for later joiners" },
  restoration: { confirm: "is listed again", reject: "stays retracted" },
};
const DECISIONS = [
  ["confirm", "Confirm", "These changes become permanent. Devices that it admitted stay out."],
  ["reject", "Reject", "They are undone, as are its later shares and retractions. Whoever it removed regains access."],
];

let unconfirmedEffects = [];
let loadedIndexVersion = 0;

export const refreshEffects = coalesceCalls(async () => {
  const { indexVersion, status } = state;
  if (loadedIndexVersion === indexVersion) return;
  loadedIndexVersion = indexVersion;
  unconfirmedEffects = status.is_admin ? (await getJson("unconfirmed", { is_preview: true })).effects : [];
});

export function countEffects() {
  return unconfirmedEffects.length;
}

export function describeEffect({ kind, subject_id, subject_name, is_subject_device }) {
  return `${ACTIONS[kind]} ${is_subject_device ? `device ${formatId(subject_id)} of ` : ""}${subject_name}`;
}

export function renderUnconfirmedCard() {
  const deviceEffects = [...Map.groupBy(unconfirmedEffects, (effect) => effect.device_id).values()];
  return (
    deviceEffects.length > 0 && createCard("Changes by removed devices", createCardRows(deviceEffects, renderDevice))
  );
}

function renderEffect(effect, decisions, location) {
  const describeDecision = (decision) => `If you ${decision}, it ${CONSEQUENCES[effect.kind][decision]}.`;
  return createHint(
    [`${describeEffect(effect)}.`, ...decisions.map(describeDecision), location].filter(Boolean).join(" "),
  );
}

/** `unansweredFiles` is undefined until the holders have been asked. */
function describeLocation({ kind, subject_id }, unansweredFiles) {
  if (kind !== "share") return undefined;
  if (!unansweredFiles) return "Asking its holders…";
  const holders = unansweredFiles.get(subject_id)?.holders;
  if (!holders) return "A current device has a copy.";
  if (holders.length > 0) return `Its holders do not answer now. They belong to ${holders.join(", ")}.`;
  return "No current device has a copy, so it cannot be fetched unless the removed device runs and uploads it.";
}

function describeAuthor({ device_id, member }) {
  return `device ${formatId(device_id)} of ${member}`;
}

/**
 * Reports what `reply` says that a decision did. That is less than `effects` if another admin has decided first, and
 * more if an entry has arrived just before a rejection.
 */
function reportDecision(reply, effects, participle) {
  const [decidedIds, remainingIds] = [reply.effects, reply.remaining_effects].map(
    (list) => new Set(list.map(({ effect_id }) => effect_id)),
  );
  const others = effects.filter(({ effect_id }) => !decidedIds.has(effect_id));
  const amount = others.length === 0 ? "" : `${effects.length - others.length} of `;
  const message = `${participle} ${amount}the changes by ${describeAuthor(effects[0])}.`;
  const describeOther = (effect) =>
    `“${describeEffect(effect)}” ${remainingIds.has(effect.effect_id) ? "is still undecided" : "was already decided"}.`;
  showChange(reply, message);
  if (others.length > 0) showError(others.map(describeOther).join(" "));
  const additions = listAdditions(reply.effects, effects).map((effect) => `“${describeEffect(effect)}”`);
  if (additions.length > 0) showError(`${participle} too, because it had just arrived: ${additions.join(", ")}.`);
}

function listAdditions(effects, shownEffects) {
  const shownIds = new Set(shownEffects.map(({ effect_id }) => effect_id));
  return effects.filter(({ effect_id }) => !shownIds.has(effect_id));
}

async function openDecision(cardEffects, [route, label, explanation]) {
  const { device_id } = cardEffects[0];
  // A rejection also covers the removed devices that this one admitted, and every share and retraction that has arrived.
  const loadAdditions = async (shownEffects) =>
    route === "reject"
      ? listAdditions((await getJson("unconfirmed", { device: device_id, is_preview: true })).effects, shownEffects)
      : [];
  const effects = [...cardEffects, ...(await loadAdditions(cardEffects))];
  if (document.querySelector("dialog[open]")) return;
  const effectList = createElement("div.consequences", { role: "status" });

  function renderEffects(locateEffect = () => undefined) {
    const renderAuthor = (list) => [
      list[0].device_id !== device_id &&
        createHint(
          `It admitted ${describeAuthor(list[0])}, whose changes are rejected too unless you confirm them first:`,
        ),
      list.map((effect) => renderEffect(effect, [route], locateEffect(effect))),
    ];
    patchChildren(effectList, [...Map.groupBy(effects, (effect) => effect.device_id).values()].map(renderAuthor));
  }

  const rootKeyInput = createRootKeyInput();
  const onSubmit = async () => {
    const additions = await loadAdditions(effects);
    if (additions.length > 0) {
      effects.push(...additions);
      renderEffects();
      const descriptions = additions.map((effect) => `“${describeEffect(effect)}”`).join(", ");
      throw new Error(`nothing was rejected yet, because more has arrived: ${descriptions}. Select Reject again`);
    }
    // The dialog lists these effects, so a confirmation ignores any that arrive while it is open.
    const request = { device: device_id, effect_ids: effects.map(({ effect_id }) => effect_id) };
    const reply = await postJson(route, { ...request, root_key_path: rootKeyInput.value || undefined });
    reportDecision(reply, effects, `${label}ed`);
    invalidateIndex();
  };
  const fields = [
    effectList,
    route === "confirm" && createField("Root key file, if the device was an admin", rootKeyInput),
  ];
  const title = `${label} the changes by ${describeAuthor(effects[0])}?`;
  const dialog = openConfirmation({ title, explanation, fields, submitLabel: label, onSubmit });
  if (route === "reject" || !effects.some(({ kind }) => kind === "share")) return renderEffects();
  renderEffects(describeLocation);
  await findUnansweredFiles({ devices: [device_id] }, createCloseSignal(dialog)).then(
    (files) => renderEffects((effect) => describeLocation(effect, files)),
    () => renderEffects(),
  );
}

function renderDevice(effects) {
  const { device_id, member } = effects[0];
  const createDecisionButton = (decision) =>
    createButton(`${decision[1]}…`, () => openDecision(effects, decision), { variant: "quiet" });
  return createCardRow({
    key: device_id,
    title: `${member} · ${formatId(device_id)}`,
    details: effects.map((effect) => renderEffect(effect, ["confirm", "reject"])),
    buttons: DECISIONS.map(createDecisionButton),
  });
}
