// The removed members whose files are still listed, as a card of the Members view.

import { postJson } from "../api.js";
import { EVERYONE } from "../audience.js";
import { openDialog } from "../dialog.js";
import { createElement, patchChildren } from "../dom.js";
import { capitalizeText, formatCount, formatSize } from "../format.js";
import { showChange, showError } from "../notifications.js";
import { invalidateIndex, state } from "../state.js";
import {
  createButton,
  createCard,
  createCardRow,
  createCardRows,
  createField,
  createHint,
  createRootKeyInput,
  createSelect,
  MAX_CARD_ROW_COUNT,
} from "../widgets.js";

export function renderLeaversCard(leavers, { projects, is_audience_required }) {
  const renderLeaver = (leaver) =>
    createCardRow({
      key: leaver.member_id,
      title: leaver.name,
      details: createHint(`${describeFiles(leaver)} · ${leaver.adopted_file_count} adopted`),
      buttons: [
        createButton("Adopt…", () => openAdoption(leaver, projects, is_audience_required), { variant: "quiet" }),
        state.status.is_admin && createButton("Discard…", () => openDiscard(leaver, projects), { variant: "quiet" }),
      ],
    });
  return leavers.length > 0 && createCard("Files of former members", createCardRows(leavers, renderLeaver));
}

function describeFiles({ file_count, size_bytes }) {
  return `${formatCount(file_count, "file")} (${formatSize(size_bytes)})`;
}

/**
 * Returns the `content` that shows a dry run of `route`, and `getSelector`, which names exactly the files that it shows.
 * With `isAudienceRequired`, the files of the whole group need a choice.
 */
function createPreview(route, leaver, projects, describeFile, isAudienceRequired = false) {
  const element = createElement("div", { role: "status" });
  const options = [
    ["", isAudienceRequired ? "Files in projects" : "All files"],
    ...projects.map(({ project_id, name }) => [project_id, `Project ${name}`]),
    ...(isAudienceRequired ? [[EVERYONE, "All files, also those for everyone in the group"]] : []),
  ];
  const projectSelect = createSelect(options, { onchange: loadPreview });
  const getAudience = () => (projectSelect.value === EVERYONE ? { everyone: true } : {});
  let fileIds = [];

  async function loadPreview() {
    const project = projectSelect.value;
    fileIds = [];
    const filter = project && project !== EVERYONE ? { project } : getAudience();
    const request = { from: leaver.member_id, ...filter, is_dry_run: true };
    const reply = await postJson(route, request).catch((error) => ({ files: [], warnings: [error.message] }));
    if (project !== projectSelect.value) return;
    fileIds = reply.files.map(({ file_id }) => file_id);
    const rows = reply.files.map((file) => createElement("div", {}, `${file.name} · ${describeFile(file)}`));
    patchChildren(
      element,
      createHint(rows.length > 0 ? describeFiles(reply) : "No file is selected."),
      rows.length > 0 && createElement("div.roster", { role: "group", "aria-label": "Files", tabindex: 0 }, rows),
      reply.warnings.slice(0, MAX_CARD_ROW_COUNT).map((warning) => createHint(capitalizeText(warning))),
    );
  }

  function getSelector() {
    // An empty list would select every file.
    if (fileIds.length === 0) throw new Error("no file is selected");
    return { from: leaver.member_id, files: fileIds, ...getAudience() };
  }

  loadPreview();
  return { content: [options.length > 1 && createField("Files", projectSelect), element], getSelector };
}

function openAdoption(leaver, projects, isAudienceRequired) {
  const describeAudience = ({ project }) => (project ? `project ${project}` : "the whole group");
  const preview = createPreview("adopt", leaver, projects, describeAudience, isAudienceRequired);
  openDialog({
    title: `Adopt the files of ${leaver.name}?`,
    content: [
      createHint("You share each file again, and the present members of its audience get the key."),
      createHint("Keep this page open until that has ended. Repeating it continues with the remaining files."),
      ...preview.content,
    ],
    submitLabel: "Adopt",
    onSubmit: async () => {
      const reply = await postJson("adopt", preview.getSelector());
      const message = `Adopted ${describeFiles(reply)}.`;
      if (reply.failed_file_count > 0) showError(`${message} ${reply.warnings.join(". ")}`);
      else showChange(reply, message);
      invalidateIndex();
    },
  });
}

function openDiscard(leaver, projects) {
  const describeAdoption = ({ adopter, state }) =>
    adopter ? `adopted by ${adopter}` : state ? "its adoption is not saved yet" : "not adopted";
  const preview = createPreview("discard", leaver, projects, describeAdoption);
  const rootKeyInput = createRootKeyInput();
  openDialog({
    title: `Discard the files of ${leaver.name}?`,
    content: [
      createHint("Nobody can fetch them afterwards, and their copies are freed after the grace period."),
      ...preview.content,
      createField("Root key file, if the member was an admin", rootKeyInput),
    ],
    submitLabel: "Discard",
    isDestructive: true,
    onSubmit: async () => {
      const reply = await postJson("discard", {
        ...preview.getSelector(),
        root_key_path: rootKeyInput.value || undefined,
      });
      showChange(reply, `Discarded ${describeFiles(reply)}.`);
      invalidateIndex();
    },
  });
}
