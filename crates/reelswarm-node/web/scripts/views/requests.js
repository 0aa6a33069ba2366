// The requests of admins to the sharers of a project: this member's own, and who has yet to accept one.

import { getJson, postJson } from "../api.js";
import { describeMembers } from "../audience.js";
import { openConfirmation, openDialog } from "../dialog.js";
import { createElement } from "../dom.js";
import { formatCount } from "../format.js";
import { showChange } from "../notifications.js";
import { invalidateIndex } from "../state.js";
import { createButton, createCard, createCardRow, createCardRows, createHint } from "../widgets.js";

function describeAction({ kind, file_count, project }) {
  return `${kind === "reshare" ? "Reshare" : "Retract"} ${formatCount(file_count, "file")} in “${project}”`;
}

export function renderRequestsCard(requests) {
  const renderRequest = (request) =>
    createCardRow({
      key: request.request_id,
      title: describeAction(request),
      details: createHint(
        request.kind === "reshare" ? `For ${describeMembers(request.recipients)}` : "The project is closed",
      ),
      buttons: createButton("Review…", () => openAcceptance(request), { variant: "quiet" }),
    });
  return requests.length > 0 && createCard("Requests to you", createCardRows(requests, renderRequest));
}

/** The ID covers the files and the recipients, so the daemon refuses it if they change while the dialog is open. */
function openAcceptance(request) {
  const isReshare = request.kind === "reshare";
  const names = request.names.map((name) => createElement("div", {}, name));
  const effect = isReshare
    ? `${request.recipients.join(", ")} will get the keys.`
    : "Nobody can fetch them afterwards.";
  openConfirmation({
    title: `${describeAction(request)}?`,
    explanation: `${effect} This cannot be undone.`,
    fields: [createElement("div.roster", { role: "group", "aria-label": "Files", tabindex: 0 }, names)],
    submitLabel: isReshare ? "Reshare" : "Retract",
    onSubmit: async () => {
      const reply = await postJson("requests/accept", { request: request.request_id });
      showChange(reply, `${isReshare ? "Reshared" : "Retracted"} ${formatCount(reply.file_count, "file")}.`);
      invalidateIndex();
    },
  });
}

export async function openProjectStatus({ project_id, name }) {
  const { requests } = await getJson("projects/status", { project: project_id });
  const describeSharer = ({ member, is_member_removed, kind, file_count }) =>
    `${member}${is_member_removed ? " (former member)" : ""} has yet to ${kind} ${formatCount(file_count, "file")}.`;
  const lines = requests.length > 0 ? requests.map(describeSharer) : ["No request is open."];
  openDialog({ title: `Requests in “${name}”`, content: lines.map((line) => createHint(line)) });
}

export function openClosure({ project_id, name }) {
  openConfirmation({
    title: `Close “${name}”?`,
    explanation: "It then takes no further file, and each sharer is asked to retract its files. This cannot be undone.",
    submitLabel: "Close the project",
    onSubmit: async () => {
      showChange(await postJson("projects/close", { project: project_id }), `Closed “${name}”.`);
      invalidateIndex();
    },
  });
}
