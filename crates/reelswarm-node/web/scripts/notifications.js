// Transient messages. An error stays until it is dismissed, or its caller removes the returned element.

import { createElement, recoverFocus } from "./dom.js";
import { capitalizeText, formatId } from "./format.js";

const NOTIFICATION_DURATION_MS = 6000;
const MAX_TRANSIENT_COUNT = 3;

const container = document.getElementById("notifications");

export function showNotification(message) {
  const element = appendNotification(createElement("div.notification", {}, message));
  const transientElements = container.querySelectorAll(":scope > :not(.failure)");
  if (transientElements.length > MAX_TRANSIENT_COUNT) transientElements[0].remove();
  setTimeout(() => element.remove(), NOTIFICATION_DURATION_MS);
  return element;
}

/** Reports the `reply` to a retraction, reshare or removal. If devices lack it, the message stays. */
export function showChange(reply, message) {
  const devices = reply.unreached_devices?.map(({ member, device_id }) => `${member} · ${formatId(device_id)}`) ?? [];
  const caveats = [
    !reply.is_propagated && "This applies only on this device so far: the group does not know yet.",
    devices.length > 0 && `It has no effect on these devices until they are upgraded: ${devices.join(", ")}.`,
  ].filter(Boolean);
  if (caveats.length === 0) showNotification(message);
  else showError([message, ...caveats].join(" "));
}

export function showError(message) {
  const dismissError = () => {
    button.parentElement.remove();
    recoverFocus();
  };
  const button = createElement("button.quiet", { onclick: dismissError }, "Dismiss");
  return appendNotification(createElement("div.notification.failure", {}, capitalizeText(message), button));
}

function appendNotification(element) {
  [...container.children].find((other) => other.textContent === element.textContent)?.remove();
  container.append(element);
  container.scrollTop = container.scrollHeight;
  return element;
}
