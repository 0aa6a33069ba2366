// Transient messages. An error stays until it is dismissed.

import { createElement, recoverFocus } from "./dom.js";
import { capitalizeText } from "./format.js";

const NOTIFICATION_DURATION_MS = 6000;
const MAX_TRANSIENT_COUNT = 3;

const container = document.getElementById("notifications");

export function showNotification(message) {
  const element = appendNotification(createElement("div.notification", {}, message));
  const transientElements = container.querySelectorAll(":scope > :not(.failure)");
  if (transientElements.length > MAX_TRANSIENT_COUNT) transientElements[0].remove();
  setTimeout(() => element.remove(), NOTIFICATION_DURATION_MS);
}

/** Reports the `reply` to a retraction, reshare or removal. If no other device has it, the message stays. */
export function showChange(reply, message) {
  if (reply.is_propagated) showNotification(message);
  else showError(`${message} This applies only on this device so far: the group does not know yet.`);
}

export function showError(message) {
  const dismissError = () => {
    button.parentElement.remove();
    recoverFocus();
  };
  const button = createElement("button.quiet", { onclick: dismissError }, "Dismiss");
  appendNotification(createElement("div.notification.failure", {}, capitalizeText(message), button));
}

function appendNotification(element) {
  [...container.children].find((other) => other.textContent === element.textContent)?.remove();
  container.append(element);
  container.scrollTop = container.scrollHeight;
  return element;
}
