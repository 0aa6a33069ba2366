// What removed devices have signed that their removals did not include, for an admin to confirm or reject.

import { postJson } from "../api.js";
import { openConfirmation } from "../dialog.js";
import { createElement } from "../dom.js";
import { formatId } from "../format.js";
import { showChange } from "../notifications.js";
import { invalidateIndex } from "../state.js";
import {
  createButton,
  createCard,
  createCardRow,
  createCardRows,
  createField,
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
const DECISIONS = [
  ["confirm", "Confirm", "These changes become permanent. Devices that it admitted stay out."],
  ["reject", "Reject", "They are undone, as are its later shares and retractions. Whoever it removed regains access."],
];

export function describeEffect({ kind, subject_name }) {
  return `${ACTIONS[kind]} ${subject_name}`;
}

export function renderUnconfirmedCard(effects) {
  const deviceEffects = [...Map.groupBy(effects, (effect) => effect.device_id).values()];
  return effects.length > 0 && createCard("Changes by removed devices", createCardRows(deviceEffects, renderDevice));
}

function renderDevice(effects) {
  const { device_id, member } = effects[0];
  const description = `device ${formatId(device_id)} of ${member}`;
  const renderEffects = () => effects.map((effect) => createElement("div.muted.truncated", {}, describeEffect(effect)));
  // The dialog lists these effects, so the decision ignores any that arrive while it is open.
  const request = { device: device_id, effect_ids: effects.map(({ effect_id }) => effect_id) };
  const createDecisionButton = ([route, label, explanation]) => {
    const rootKeyInput = createRootKeyInput();
    const fields = renderEffects();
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
    details: renderEffects(),
    buttons: DECISIONS.map(createDecisionButton),
  });
}
