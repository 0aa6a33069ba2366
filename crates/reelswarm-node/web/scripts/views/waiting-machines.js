// The machines that ask to join as this member's, and their approval.

import { getJson, postJson } from "../api.js";
import { openConfirmation } from "../dialog.js";
import { createElement } from "../dom.js";
import { formatCount, formatId, formatTime } from "../format.js";
import { showChange } from "../notifications.js";
import { invalidateIndex } from "../state.js";
import { createButton, createCard, createCardRow, createHint } from "../widgets.js";

const EXPLANATION =
  "An approved machine acts as you and gets your keys. Whoever has seen your token can ask under any name, so " +
  "compare the ID with the one that “reelswarm status” shows on your machine.";

let machines = [];

export async function loadWaitingMachines() {
  ({ machines } = await getJson("enrollment", { is_preview: true }));
}

export function renderWaitingMachinesCard() {
  const approveAll = machines.length > 1 && createButton("Approve all…", () => openApproval(machines));
  const createApproveButton = (machine) =>
    createButton("Approve…", () => openApproval([machine]), { variant: "quiet" });
  return (
    machines.length > 0 &&
    createCard(
      "Machines that ask to join as yours",
      machines.map((machine) => renderMachine(machine, createApproveButton(machine))),
      approveAll && createElement("div.card-row", {}, approveAll),
    )
  );
}

function renderMachine({ device_id, name, site, address, last_seen_at }, buttons) {
  const properties = [site, address ?? "through a gateway", `last seen ${formatTime(last_seen_at)}`];
  return createCardRow({
    key: device_id,
    title: name ?? "Unnamed",
    labels: createElement("code", {}, formatId(device_id)),
    details: createHint(properties.join(" · ")),
    buttons,
  });
}

/** Approves only `shownMachines`, also if another one asks while the dialog is open. */
function openApproval(shownMachines) {
  const count = formatCount(shownMachines.length, "machine");
  openConfirmation({
    title: `Approve ${count}?`,
    explanation: EXPLANATION,
    fields: shownMachines.map((machine) => renderMachine(machine)),
    submitLabel: "Approve",
    onSubmit: async () => {
      const reply = await postJson("enrollment/approve", { machines: shownMachines.map(({ device_id }) => device_id) });
      showChange(reply, `Approved ${count}.`);
      invalidateIndex();
    },
  });
}
