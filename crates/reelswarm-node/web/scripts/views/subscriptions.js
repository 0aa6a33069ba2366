// The rules that fetch and share automatically: subscriptions and watched directories.

import { coalesceCalls, getJson, postJson } from "../api.js";
import { createAudienceField, createProjectFilter, describeAudience } from "../audience.js";
import { formatMessage } from "../daemon-messages.js";
import { openConfirmation, openDialog } from "../dialog.js";
import { createElement, patchChildren } from "../dom.js";
import { createLinkOption, parseTags } from "../file-actions.js";
import { formatPath, formatSharer } from "../format.js";
import { showError } from "../notifications.js";
import { createPathPicker } from "../path-picker.js";
import {
  createButton,
  createCard,
  createCardRow,
  createEmptyState,
  createField,
  createHint,
  createInput,
  createTags,
  createViewHeader,
} from "../widgets.js";

const SUBSCRIPTIONS = {
  route: "subscriptions",
  title: "Subscriptions",
  icon: "subscriptions",
  explanation: "A subscription fetches every matching share into a directory, and never overwrites a file.",
  describeRule: ({ pattern, tag, sharer, project, addressed, preserve_paths }, isSharerRemoved) => [
    "Fetch",
    pattern ?? "every share",
    project && `in project ${project}`,
    tag && `tagged ${tag}`,
    sharer && `from ${formatSharer(sharer, isSharerRemoved)}`,
    addressed && "that is sent to this device",
    preserve_paths && "and keep its path",
  ],
};
const WATCHES = {
  route: "watches",
  title: "Watched directories",
  icon: "directory",
  explanation: "Every finished export in a watched directory is shared with the whole group, or with one project.",
  describeRule: ({ pattern, tags, project, everyone, recursive }) => [
    "Share",
    pattern ?? "every export",
    recursive && "at any depth",
    tags.length && `as ${tags.join(", ")}`,
    (project || everyone) && `with ${describeAudience({ project })}`,
  ],
};

const UNPROPAGATED_REMOVAL_MESSAGE =
  "Removed the watch. No other device knows that yet. Until one does, a restore of this disk can revive it.";

const content = createElement("div.cards");

const refreshView = coalesceCalls(async () => {
  patchChildren(content, await Promise.all([SUBSCRIPTIONS, WATCHES].map(loadCard)));
});

async function loadCard(kind) {
  const { rules } = await getJson(kind.route);
  const emptyState = createEmptyState(kind.icon, `No ${kind.title.toLowerCase()}`, kind.explanation);
  return createCard(kind.title, rules.length ? rules.map((entry) => renderRule(kind, entry)) : emptyState);
}

function renderRule(kind, { rule_id, is_configured, is_paused, is_sharer_removed, error, waiting_reason, rule }) {
  const title = kind.describeRule(rule, is_sharer_removed).filter(Boolean).join(" ");
  const confirmRemoval = () =>
    openConfirmation({
      title: `Remove “${title}”?`,
      explanation: "Files that were already fetched or shared are not affected.",
      submitLabel: "Remove",
      onSubmit: async () => {
        const reply = await postJson(`${kind.route}/remove`, { rule_id });
        if (reply.is_propagated === false) showError(UNPROPAGATED_REMOVAL_MESSAGE);
        refreshView();
      },
    });
  const confirmResumption = () =>
    openConfirmation({
      title: `Resume “${title}”?`,
      explanation: `Every export that arrives from now on is shared with ${describeAudience(rule)}.`,
      submitLabel: "Resume",
      onSubmit: () => postJson("watches/resume", { rule_id }).then(refreshView),
    });
  const lacksAudience = is_paused && error?.includes("requires an audience");
  return createCardRow({
    key: rule_id,
    title,
    labels: is_configured && createTags(["config.toml"]),
    details: [
      createHint(formatPath(rule.directory)),
      error && createElement("p.form-error", {}, formatMessage(error)),
      waiting_reason && createElement("p", {}, formatMessage(waiting_reason)),
    ],
    buttons: [
      is_paused && !lacksAudience && createButton("Resume…", confirmResumption),
      lacksAudience && !is_configured && createButton("Choose audience…", () => openAudienceDialog(rule)),
      !is_configured && createButton("Remove…", confirmRemoval, { variant: "quiet" }),
    ],
  });
}

function openAudienceDialog(rule) {
  const audience = createAudienceField();
  openDialog({
    title: "Choose the audience",
    content: [createHint("It also gets the exports that have arrived during the pause."), audience.element],
    submitLabel: "Continue watching",
    onSubmit: async () => postJson("watches", { ...rule, ...(await audience.getParameters()) }).then(refreshView),
  });
}

/** `audience`, `fields`, `options` and `getParameters` supply what only this `kind` of rule has. */
function openRuleDialog({ kind, title, directoryLabel, submitLabel, audience, fields, options = [], getParameters }) {
  const picker = createPathPicker({ label: directoryLabel, requiresChoice: kind === WATCHES });
  const patternInput = createInput({ placeholder: "*.mov" });
  const existingInput = createInput({ type: "checkbox" });
  openDialog({
    title,
    submitLabel,
    content: [
      createHint(kind.explanation),
      picker.element,
      audience?.element,
      createElement("div.field-row", {}, fields, createField("Name pattern", patternInput)),
      createElement("label.inline", {}, existingInput, "Include files that already exist"),
      ...options,
    ],
    onSubmit: async () => {
      const parameters = { pattern: readOptionalText(patternInput), include_existing: existingInput.checked };
      Object.assign(parameters, await audience?.getParameters());
      await picker.submitPath((directory) => postJson(kind.route, { directory, ...parameters, ...getParameters() }));
      refreshView();
    },
  });
}

function readOptionalText(input) {
  return input.value.trim() || undefined;
}

function openSubscriptionDialog() {
  const tagInput = createInput({ placeholder: "Any tag" });
  const sharerInput = createInput({ placeholder: "Any member" });
  const addressedInput = createInput({ type: "checkbox" });
  const pathsInput = createInput({ type: "checkbox" });
  const { select: projectSelect, loadProjects } = createProjectFilter({}, (project) => project.name);
  const projectField = createField("Project", projectSelect);
  projectField.hidden = true;
  loadProjects().then(() => (projectField.hidden = projectSelect.hidden));
  openRuleDialog({
    kind: SUBSCRIPTIONS,
    title: "New subscription",
    directoryLabel: "Output directory",
    submitLabel: "Subscribe",
    fields: [projectField, createField("Tag", tagInput), createField("Sharer", sharerInput)],
    options: [
      createElement("label.inline", {}, addressedInput, "Inbox: only what is sent to this device"),
      createElement("label.inline", {}, pathsInput, "Preserve paths: recreate the sharer’s subdirectories"),
    ],
    getParameters: () => ({
      tag: readOptionalText(tagInput),
      sharer: readOptionalText(sharerInput),
      addressed: addressedInput.checked,
      preserve_paths: pathsInput.checked,
      project: projectSelect.value || undefined,
    }),
  });
}

function openWatchDialog() {
  const tagsInput = createInput({ placeholder: "dailies, ep104" });
  const quietPeriodInput = createInput({
    placeholder: "30 s",
    pattern: " *\\d+ *(s|m|min|h)? *",
    title: "Seconds, or a number with s, min or h",
  });
  const followLinksInput = createInput({ type: "checkbox" });
  const recursiveInput = createInput({ type: "checkbox" });
  openRuleDialog({
    kind: WATCHES,
    title: "Watch a directory",
    directoryLabel: "Export directory",
    submitLabel: "Watch",
    audience: createAudienceField(),
    fields: [createField("Tags", tagsInput), createField("Quiet period", quietPeriodInput)],
    options: [
      createElement("label.inline", {}, recursiveInput, "Recursive: share each file and frame sequence by itself"),
      createLinkOption(followLinksInput),
    ],
    getParameters: () => ({
      tags: parseTags(tagsInput.value),
      quiet_period: readOptionalText(quietPeriodInput)?.replace(/\d$/, "$&s"),
      follow_links: followLinksInput.checked,
      recursive: recursiveInput.checked,
    }),
  });
}

const header = createViewHeader(
  "Subscriptions",
  createHint("Rules that fetch and share automatically on this device."),
  createButton("Watch directory…", openWatchDialog),
  createButton("New subscription…", openSubscriptionDialog, { variant: "primary", icon: "add" }),
);

export const subscriptionsView = {
  name: "subscriptions",
  icon: "subscriptions",
  element: createElement("div.scrolling-view", {}, header, content),
  refreshView,
};
