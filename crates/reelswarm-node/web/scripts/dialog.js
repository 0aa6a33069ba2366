// Modal forms. The browser confines the focus to the dialog, closes it on Escape and then restores the focus.

import { createElement, patchChildren, recoverFocus } from "./dom.js";
import { capitalizeText } from "./format.js";
import { createButton, createHint } from "./widgets.js";

/**
 * The dialog closes when `onSubmit` resolves, and shows the error if it rejects. With `isCancellable`, `onSubmit` undoes
 * its command if the dialog closes meanwhile. Any other submitted dialog no longer offers "Cancel".
 */
export function openDialog({ title, content, submitLabel, onSubmit, isDestructive = false, isCancellable = false }) {
  const errorMessage = createElement("p.form-error", { role: "alert" });
  const variant = isDestructive ? "danger" : "primary";
  const submitButton = onSubmit && createButton(submitLabel, undefined, { type: "submit", variant });
  const closeButton = createButton(onSubmit ? "Cancel" : "Close", () => dialog.close(), { autofocus: isDestructive });

  async function submitForm(event) {
    event.preventDefault();
    // The `disabled` attribute would remove the focus from the button.
    if (!onSubmit || submitButton.ariaDisabled) return;
    submitButton.ariaDisabled = "true";
    if (!isCancellable) closeButton.textContent = "Continue in background";
    try {
      await onSubmit(dialog);
      dialog.close();
    } catch (error) {
      if (!dialog.open) throw error;
      patchChildren(errorMessage, createElement("span", {}, capitalizeText(error.message)));
      submitButton.ariaDisabled = null;
      closeButton.textContent = "Cancel";
    }
  }

  function removeDialog() {
    dialog.remove();
    recoverFocus();
  }

  const footer = createElement("footer", {}, closeButton, submitButton);
  const heading = createElement("h2", {}, title);
  const form = createElement("form", { onsubmit: submitForm }, heading, content, errorMessage, footer);
  const dialog = createElement("dialog", { "aria-label": title, onclose: removeDialog }, form);
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/** Returns a signal that aborts a request when `dialog` closes. A waiting one takes one of six connections. */
export function createCloseSignal(dialog) {
  const controller = new AbortController();
  dialog.addEventListener("close", () => controller.abort());
  return controller.signal;
}

export function openConfirmation({ explanation, fields = [], ...options }) {
  return openDialog({ content: [createHint(explanation), ...fields], isDestructive: true, ...options });
}
