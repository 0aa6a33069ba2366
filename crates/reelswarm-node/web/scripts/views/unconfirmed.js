// What removed devices have signed that their removals did not include, for an admin to confirm or reject.

import { coalesceCalls, getJson, postJson } from "../api.js";
import { openConfirmation } from "../dialog.js";
import { formatId } from "../format.js";
import { showChange } from "../notifications.js";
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
};
/** What each decision does to the subject of an effect. */
const CONSEQUENCES = {
  suspension: { confirm: "is removed for good", reject: "regains access" },
  admission: { confirm: "stays out of the group", reject: "stays out of the group" },
  share: { confirm: "can be fetched", reject: "disappears from Files" },
  retraction: { confirm: "is deleted for good", reject: "returns to Files" },
  rejection: { confirm: "has its changes undone", reject: "keeps its changes" },
  revocation: { confirm: "stays hidden", reject: "is no longer hidden by it" },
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

export function describeEffect({ kind, subject_name }) {
  return `${ACTIONS[kind]} ${subject_name}`;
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

function renderDevice(effects) {
  const { device_id, member } = effects[0];
  const description = `device ${formatId(device_id)} of ${member}`;
  // The dialog lists these effects, so the decision ignores any that arrive while it is open.
  const request = { device: device_id, effect_ids: effects.map(({ effect_id }) => effect_id) };
  const createDecisionButton = ([route, label, explanation]) => {
    const rootKeyInput = createRootKeyInput();
    const fields = effects.map((effect) => renderEffect(effect, [route]));
    if (route === "confirm") fields.push(createField("Root key file, if the device was an admin", rootKeyInput));
    const onSubmit = async () => {
      const reply = await postJson(route, { ...request, root_key_path: rootKeyInput.value || undefined });
      showChange(reply, `${label}ed the changes by ${description}.`);
      invalidateIndex();
    };
    const options = {
      title: `${label} the changes by ${description}?`,
      explanation,
      fields,
      submitLabel: label,
      onSubmit,
    };
    return createButton(`${label}…`, () => openConfirmation(options), { variant: "quiet" });
  };
  return createCardRow({
    key: device_id,
    title: `${member} · ${formatId(device_id)}`,
    details: effects.map((effect) => renderEffect(effect, ["confirm", "reject"])),
    buttons: DECISIONS.map(createDecisionButton),
  });
}
