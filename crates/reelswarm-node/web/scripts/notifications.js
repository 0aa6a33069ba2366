// Transient messages. An error stays until it is dismissed.

import { createElement } from "./dom.js";
import { capitalizeText } from "./format.js";

const NOTIFICATION_DURATION_MS = 6000;
const MAX_NOTIFICATION_COUNT = 3;

const container = document.getElementById("notifications");

export function showNotification(message) {
  const element = appendNotification(createElement("div.notification", {}, message));
  setTimeout(() => element.remove(), NOTIFICATION_DURATION_MS);
}

/** Reports the `reply` to a retraction, reshare or removal. If no other device has it, the message stays. */
export function showChange(reply, message) {
  if (reply.is_propagated) showNotification(message);
  else showError(`${message} This applies only on this device so far: the group does not know yet.`);
}

export function showError(message) {
  const button = createElement("button.quiet", { onclick: () => button.parentElement.remove() }, "Dismiss");
  appendNotification(createElement("div.notification.failure", {}, capitalizeText(message), button));
}

function appendNotification(element) {
  [...container.children].find((other) => other.textContent === element.textContent)?.remove();
  if (container.childElementCount === MAX_NOTIFICATION_COUNT) {
    (container.querySelector(":scope > :not(.failure)") ?? container.firstChild).remove();
  }
  return container.appendChild(element);
}
