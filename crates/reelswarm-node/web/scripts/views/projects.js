// The projects with their members, as a card of the Members view.

import { postJson } from "../api.js";
import { describeMembers, isOwnProject } from "../audience.js";
import { openConfirmation, openDialog } from "../dialog.js";
import { createElement, patchChildren } from "../dom.js";
import { foldText, formatCount, formatId } from "../format.js";
import { showChange } from "../notifications.js";
import { invalidateIndex, state } from "../state.js";
import {
  createButton,
  createCard,
  createCardRow,
  createCardRows,
  createField,
  createHint,
  createInput,
  createTags,
} from "../widgets.js";
import { openClosure, openProjectStatus } from "./requests.js";

/** `list` is the reply of `GET /v1/projects`, and `members` are those of `GET /v1/members`. */
export function renderProjectsCard({ projects, is_audience_required, outdated_devices }, members) {
  const isAdmin = state.status?.is_admin;
  if (!isAdmin && projects.length === 0) return undefined;
  const devices = outdated_devices.map(({ member, device_id }) => `${member} · ${formatId(device_id)}`);
  const problem = `cannot open project files${is_audience_required ? ", and share with the whole group" : ""}`;
  const policy = is_audience_required
    ? "Each share and watch must name a project, or everyone."
    : "A share or watch that names no project reaches everyone.";
  const footer = createElement(
    "div.card-row",
    { "data-key": "/policy" },
    createElement(
      "div.fill",
      {},
      createHint(policy),
      devices.length > 0 &&
        createElement("p.form-error", {}, `Until an upgrade, these devices ${problem}: ${describeMembers(devices)}.`),
    ),
    isAdmin && [
      createButton(is_audience_required ? "Stop requiring…" : "Require…", () => openPolicy(!is_audience_required), {
        variant: "quiet",
      }),
      createButton("New project…", openCreation, { variant: "quiet" }),
    ],
  );
  const renderRow = (project) => renderProject(project, members);
  return createCard("Projects", createCardRows(projects, renderRow), footer);
}

function renderProject(project, members) {
  const isOwn = isOwnProject(project);
  return createCardRow({
    key: project.project_id,
    title: project.name,
    labels: createTags([isOwn && "you are a member", project.is_closed && "closed"].filter(Boolean)),
    details: createHint(
      `${formatCount(project.file_count, "file")} · ${describeMembers(project.members) || "no members"}`,
    ),
    buttons: [
      isOwn &&
        project.file_count > 0 &&
        createButton("Reshare mine…", () => openReshare(project), { variant: "quiet" }),
      state.status.is_admin && createButton("Members…", () => openRoster(project, members), { variant: "quiet" }),
      state.status.is_admin && createButton("Requests…", () => openProjectStatus(project), { variant: "quiet" }),
      state.status.is_admin &&
        !project.is_closed &&
        createButton("Close…", () => openClosure(project), { variant: "quiet" }),
    ],
  });
}

function openCreation() {
  const nameInput = createInput({ required: true, maxlength: 128 });
  openDialog({
    title: "New project",
    content: [
      createHint("The whole group sees the name and the members of a project, so choose a code name."),
      createField("Project name", nameInput),
    ],
    submitLabel: "Create",
    onSubmit: async () => {
      const reply = await postJson("projects", { name: nameInput.value });
      showChange(reply, `Created “${reply.name}”. Add its members, yourself included, with “Members…”.`);
      invalidateIndex();
    },
  });
}

/** Sends only what the user has changed, so that it does not undo another admin's change. */
function openRoster({ project_id, name, member_ids }, members) {
  const options = members.map((member) => {
    const wasMember = member_ids.includes(member.member_id);
    const input = createInput({ type: "checkbox", checked: wasMember });
    const isAmbiguous = members.some((other) => other !== member && other.name === member.name);
    const label = isAmbiguous ? `${member.name} · ${formatId(member.member_id)}` : member.name;
    return { member, wasMember, input, element: createElement("label.inline", {}, input, label) };
  });
  options.sort((left, right) => right.wasMember - left.wasMember);
  const listChanges = (isAdded) =>
    options.filter(({ wasMember, input }) => input.checked === isAdded && wasMember !== isAdded);
  const historyInput = createInput({ type: "checkbox" });
  const summary = createElement("div", { role: "status" });
  function renderSummary() {
    const [added, removed] = [true, false].map((isAdded) => listChanges(isAdded).map(({ member }) => member.name));
    patchChildren(
      summary,
      added.length > 0 &&
        createHint(`${describeMembers(added)} will get later files, and earlier ones once they are reshared.`),
      removed.length > 0 &&
        createHint(`${describeMembers(removed)} will get no later file, and can still open earlier ones.`),
    );
  }
  const filterOptions = ({ target }) =>
    options.forEach(
      ({ member, element }) => (element.hidden = !foldText(member.name).includes(foldText(target.value))),
    );
  const elements = options.map(({ element }) => element);
  openDialog({
    title: `Members of “${name}”`,
    content: [
      createInput({ type: "search", placeholder: "Name", "aria-label": "Filter members", oninput: filterOptions }),
      createElement("div.roster", { role: "group", "aria-label": "Members", onchange: renderSummary }, elements),
      summary,
      createElement("label.inline", {}, historyInput, "Ask the sharers to give added members the earlier files"),
    ],
    submitLabel: "Save",
    onSubmit: async () => {
      let reply;
      for (const [route, isAdded] of Object.entries({ "projects/remove": false, "projects/add": true })) {
        const changedIds = listChanges(isAdded).map(({ member }) => member.member_id);
        const history = isAdded && { request_history: historyInput.checked };
        if (changedIds.length > 0)
          reply = await postJson(route, { project: project_id, members: changedIds, ...history });
      }
      if (reply) showChange(reply, `Saved the members of “${name}”.`);
      invalidateIndex();
    },
  });
}

async function openReshare({ project_id, name, members }) {
  const { file_ids, names } = await postJson("reshare", { project: project_id, is_dry_run: true });
  const title = `Reshare your files in “${name}”?`;
  if (file_ids.length === 0)
    return openDialog({ title, content: createHint("This device can reshare no file in it.") });
  openDialog({
    title,
    content: [
      createHint(
        `${describeMembers(members)} get the keys of ${formatCount(names.length, "file")}. This cannot be undone.`,
      ),
      createHint(describeMembers(names)),
    ],
    submitLabel: "Reshare",
    onSubmit: async () =>
      showChange(await postJson("reshare", { files: file_ids }), `Reshared ${formatCount(names.length, "file")}.`),
  });
}

function openPolicy(is_required) {
  openConfirmation({
    title: is_required ? "Require an audience for each share?" : "Stop requiring an audience?",
    explanation: is_required
      ? "Each share and watch then has to name a project, or everyone. The watches that name neither pause."
      : "A share that names no project then reaches everyone. So does what the paused watches have received.",
    submitLabel: is_required ? "Require" : "Stop requiring",
    isDestructive: !is_required,
    onSubmit: async () => {
      showChange(await postJson("projects/require", { is_required }), "Saved the rule.");
      invalidateIndex();
    },
  });
}
