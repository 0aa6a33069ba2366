// What removed devices have signed that their removals did not include, for an admin to confirm or reject.

import { coalesceCalls, getJson, postJson } from "../api.js";
import { openConfirmation } from "../dialog.js";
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
  share: { confirm: "can be fetched", reject: "disappears from Files" },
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

function renderEffect(effect, decisions) {
  const describeDecision = (decision) => `If you ${decision}, it ${CONSEQUENCES[effect.kind][decision]}.`;
  return createHint(`${describeEffect(effect)}. ${decisions.map(describeDecision).join(" ")}`);
}

function describeAuthor({ device_id, member }) {
  return `device ${formatId(device_id)} of ${member}`;
}

/** Reports what `reply` says that a decision did, which is less than `effects` if another admin has decided first. */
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
}

async function openDecision(ownEffects, [route, label, explanation]) {
  const { device_id } = ownEffects[0];
  // A rejection also covers the removed devices that this one admitted.
  const review = route === "reject" && (await getJson("unconfirmed", { device: device_id, is_preview: true }));
  const otherEffects = review ? review.effects.filter((effect) => effect.device_id !== device_id) : [];
  if (document.querySelector("dialog[open]")) return;
  const renderEffects = (list) => list.map((effect) => renderEffect(effect, [route]));
  const renderDependent = (list) => [
    createHint(`It admitted ${describeAuthor(list[0])}, whose changes are rejected too unless you confirm them first:`),
    renderEffects(list),
  ];
  const rootKeyInput = createRootKeyInput();
  const fields = [
    renderEffects(ownEffects),
    [...Map.groupBy(otherEffects, (effect) => effect.device_id).values()].map(renderDependent),
    route === "confirm" && createField("Root key file, if the device was an admin", rootKeyInput),
  ];
  const effects = [...ownEffects, ...otherEffects];
  const onSubmit = async () => {
    // The dialog lists these effects, so a confirmation ignores any that arrive while it is open.
    const request = { device: device_id, effect_ids: effects.map(({ effect_id }) => effect_id) };
    const reply = await postJson(route, { ...request, root_key_path: rootKeyInput.value || undefined });
    reportDecision(reply, effects, `${label}ed`);
    invalidateIndex();
  };
  const title = `${label} the changes by ${describeAuthor(ownEffects[0])}?`;
  openConfirmation({ title, explanation, fields, submitLabel: label, onSubmit });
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
