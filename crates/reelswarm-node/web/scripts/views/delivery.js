// Sends a file to named recipients, and shows which devices have it.

import { getJson, postJson } from "../api.js";
import { formatMessage } from "../daemon-messages.js";
import { createCloseSignal, openDialog } from "../dialog.js";
import { createElement, patchChildren } from "../dom.js";
import { createRecipientsInput, parseTags } from "../file-actions.js";
import { capitalizeText, formatCount, formatId, formatSize, formatTime } from "../format.js";
import { showChange, showError } from "../notifications.js";
import { createBadge, createButton, createField, createHint, createProgressBar } from "../widgets.js";
import { createDeviceList, formatState } from "./device-list.js";

/** The details panel names this many of the missing devices. */
const MAX_PREVIEW_COUNT = 5;
const POLL_INTERVAL_MS = 1000;
/** Only a request that is no poll finds the fetchers that are not recipients. It asks every device. */
const POLLS_PER_FULL_REQUEST = 120;

function openSendDialog(file) {
  const recipientsInput = createRecipientsInput({ required: true });
  openDialog({
    title: `Send “${file.name}”`,
    content: [
      createHint("Each recipient's inbox fetches it, also after this machine is off. This cannot be undone."),
      createField("Members, device:NAME, site:NAME or project:NAME, separated by commas", recipientsInput),
    ],
    submitLabel: "Send",
    onSubmit: async () => {
      const reply = await postJson("send", { file: file.file_id, recipients: parseTags(recipientsInput.value) });
      showChange(reply, `Sent “${file.name}” to ${formatCount(reply.recipient_count, "recipient")}.`);
      if (reply.warnings.length > 0) showError(reply.warnings.map(formatMessage).join(". "));
    },
  });
}

/** `delivery` is the reply of `GET /v1/delivery`. */
export function renderRecipients(file, delivery) {
  const missingDevices = delivery.devices.filter(({ is_missing, is_recipient }) => is_missing && is_recipient);
  const omittedCount = missingDevices.length - MAX_PREVIEW_COUNT;
  return [
    renderProgress(delivery),
    missingDevices.slice(0, MAX_PREVIEW_COUNT).map(renderMissingDevice),
    omittedCount > 0 && createHint(`${formatCount(omittedCount, "more device")} missing`),
    createElement(
      "div.inline",
      {},
      createButton("Send…", () => openSendDialog(file)),
      createButton("Show devices…", () => openDeliveryDialog(file)),
    ),
  ];
}

function renderProgress({ recipient_count, verified_recipient_count, devices }) {
  const verifiedCount = devices.filter(({ state }) => state === "verified").length;
  const summary = recipient_count
    ? `${verified_recipient_count} of ${formatCount(recipient_count, "recipient")} verified`
    : `Verified on ${formatCount(verifiedCount, "device")}`;
  return [
    createElement("strong.progress-summary", {}, summary),
    recipient_count > 0 && createProgressBar(verified_recipient_count, recipient_count, "Verified recipients"),
  ];
}

function renderMissingDevice({ device_id, name, member, state }) {
  const label = createElement("span.fill.truncated", {}, `${name ?? formatId(device_id)} · ${member}`);
  return createElement("div.inline", { "data-key": device_id }, label, createBadge(formatState(state)));
}

function describeDevice(file, { state, reason, completed_bytes, reported_at }) {
  const progress = completed_bytes !== null && `${formatSize(completed_bytes)} of ${formatSize(file.size_bytes)}`;
  return {
    properties: [progress, state === "verified" && formatTime(reported_at)],
    details: reason && createElement("p", {}, formatMessage(reason)),
  };
}

async function openDeliveryDialog(file) {
  const { element, filterInput, showDevices } = createDeviceList((device) => describeDevice(file, device));
  const summary = createElement("div.site-delivery");
  const dialog = openDialog({ title: `Delivery of “${file.name}”`, content: [summary, filterInput, element] });
  const signal = createCloseSignal(dialog);

  async function loadDelivery(isPoll) {
    const delivery = await getJson("delivery", { file: file.file_id, is_poll: isPoll }, signal).catch((error) => error);
    element.hidden = delivery instanceof Error;
    patchChildren(summary, element.hidden ? createHint(capitalizeText(delivery.message)) : renderProgress(delivery));
    showDevices(delivery.devices);
  }

  for (let index = 0; dialog.open; index += 1) {
    if (!document.hidden) await loadDelivery(index % POLLS_PER_FULL_REQUEST > 0);
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}
