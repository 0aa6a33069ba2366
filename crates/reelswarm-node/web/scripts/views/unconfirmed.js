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

const ACTIONS = { suspension: "Removed", admission: "Admitted", share: "Shared", retraction: "Retracted" };
const DECISIONS = [
  ["confirm", "Confirm", "Its removals, retractions and shares become permanent. Devices that it admitted stay out."],
  ["reject", "Reject", "They are undone, as are its later shares and retractions. Whoever it removed regains access."],
];

export function renderUnconfirmedCard(effects) {
  const deviceEffects = [...Map.groupBy(effects, (effect) => effect.device_id).values()];
  return effects.length > 0 && createCard("Changes by removed devices", createCardRows(deviceEffects, renderDevice));
}

function renderDevice(effects) {
  const { device_id, member } = effects[0];
  const description = `device ${formatId(device_id)} of ${member}`;
  const createDecisionButton = ([route, label, explanation]) => {
    const rootKeyInput = createRootKeyInput();
    const fields = route === "confirm" ? [createField("Root key file, if the device was an admin", rootKeyInput)] : [];
    const onSubmit = async () => {
      const reply = await postJson(route, { device: device_id, root_key_path: rootKeyInput.value || undefined });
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
    details: effects.map(({ kind, subject_name }) =>
      createElement("div.muted.truncated", {}, `${ACTIONS[kind]} ${subject_name}`),
    ),
    buttons: DECISIONS.map(createDecisionButton),
  });
}
