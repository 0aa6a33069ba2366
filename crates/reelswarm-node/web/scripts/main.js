// Starts the page and switches between its views.
//
// A view has a `name`, an `icon`, an `element`, and a `refreshView` function that runs after each poll while it is shown.
// Its optional `getCount` function returns the number beside its link.

import { storeToken } from "./api.js";
import { createElement, patchChildren } from "./dom.js";
import { openShareDialog, reportLostCancellations } from "./file-actions.js";
import { capitalizeText } from "./format.js";
import { createIcon } from "./icons.js";
import { showError } from "./notifications.js";
import { reportOutcomes } from "./outcomes.js";
import { installShortcuts } from "./shortcuts.js";
import { startPolling, state } from "./state.js";
import { renderStatus } from "./status.js";
import { filesView, focusSearch } from "./views/files.js";
import { fleetView } from "./views/fleet.js";
import { membersView } from "./views/members.js";
import { subscriptionsView } from "./views/subscriptions.js";
import { transfersView } from "./views/transfers.js";
import { refreshEffects } from "./views/unconfirmed.js";

const VIEWS = [filesView, transfersView, subscriptionsView, membersView, fleetView];

let pressedList;

function getCurrentView() {
  return VIEWS.find(({ name }) => location.hash === `#${name}`) ?? filesView;
}

function createNavigationLink(view) {
  const count = view.getCount?.();
  return createElement(
    "a",
    { href: `#${view.name}`, "aria-current": view === getCurrentView() && "page" },
    createIcon(view.icon),
    createElement("span.fill", {}, capitalizeText(view.name)),
    count && createElement("span.count", {}, String(count)),
  );
}

function renderPage() {
  const currentView = getCurrentView();
  const wasHidden = currentView.element.hidden;
  for (const view of VIEWS) view.element.hidden = view !== currentView;
  if (wasHidden || !state.error) currentView.element.toggleAttribute("data-stale", Boolean(state.error));
  if (wasHidden) currentView.element.querySelector("h1").focus();
  document.title = `${capitalizeText(currentView.name)} · reelswarm`;
  patchChildren(document.getElementById("navigation"), VIEWS.map(createNavigationLink));
  if (state.status || state.error) renderStatus(state);
  if (!state.status || state.error) return;
  currentView.refreshView();
  reportOutcomes();
  refreshEffects();
}

/** The first click of a double click can move another row's button, or a dialog's, under the pointer. */
function ignoreRepeatedClick(event) {
  if (event.detail < 2 || !event.target.closest("button:not([data-repeatable])")) return;
  event.preventDefault();
  event.stopPropagation();
}

/** The first click of a double click can also close a dialog above a list. */
function ignoreSplitDoubleClick(event) {
  if (event.target.closest("[role=listbox]") !== pressedList) event.stopPropagation();
}

function recordFirstPress(event) {
  if (event.detail === 1) pressedList = event.target.closest("[role=listbox]");
}

/** A held Enter would submit the dialog that it has opened. */
function ignoreRepeatedEnter(event) {
  if (!event.repeat || event.key !== "Enter") return;
  event.preventDefault();
  event.stopPropagation();
}

function showView(view) {
  location.hash = view.name;
  renderPage();
}

function startSearch() {
  showView(filesView);
  focusSearch();
}

function handleLocation() {
  storeToken();
  renderPage();
}

addEventListener("error", (event) => showError(event.error?.message ?? event.message));
addEventListener("unhandledrejection", (event) => showError(event.reason.message));
addEventListener("click", ignoreRepeatedClick, { capture: true });
addEventListener("mousedown", recordFirstPress, { capture: true });
addEventListener("dblclick", ignoreSplitDoubleClick, { capture: true });
addEventListener("keydown", ignoreRepeatedEnter, { capture: true });
addEventListener("hashchange", handleLocation);
document.getElementById("main").append(...VIEWS.map((view) => view.element));
installShortcuts([
  { key: "/", description: "Search files", onPress: startSearch },
  { key: "S", description: "Share a file or directory", onPress: openShareDialog },
  ...VIEWS.map((view, index) => ({
    key: `${index + 1}`,
    description: `Show ${view.name}`,
    onPress: () => showView(view),
  })),
]);
handleLocation();
reportLostCancellations();
startPolling(renderPage);
