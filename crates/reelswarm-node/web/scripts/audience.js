// The choice of who gets a share: one project, or the whole group.

import { getJson } from "./api.js";
import { createElement, patchChildren } from "./dom.js";
import { formatCount } from "./format.js";
import { state } from "./state.js";
import { createField, createHint, createSelect } from "./widgets.js";

export const EVERYONE = "everyone";
const MAX_NAMED_MEMBER_COUNT = 8;

export function describeMembers(members) {
  const omittedCount = members.length - MAX_NAMED_MEMBER_COUNT;
  const names = members.slice(0, MAX_NAMED_MEMBER_COUNT).join(", ");
  return omittedCount > 0 ? `${names} and ${omittedCount} more` : names;
}

/** Returns the text for the audience of an existing `file` or of a watch, as in "Shared with …". */
export function describeAudience({ project, project_id }) {
  if (project) return `project ${project}`;
  return project_id ? "a project that its sharer is not in" : "the whole group";
}

export function isOwnProject(project) {
  return project.member_ids.includes(state.status.member_id);
}

/**
 * Returns an `element`, which stays empty in a group without projects, and `getParameters` for a share or a watch. A
 * member of any project has to choose, so that no key press shares with the whole group by omission.
 */
export function createAudienceField() {
  const element = createElement("div.audience-field");
  let select;
  const loading = getJson("projects").then(({ projects, is_audience_required }) => {
    if (projects.length === 0 && !is_audience_required) return;
    const ownProjects = projects.filter((project) => isOwnProject(project) && !project.is_closed);
    const options = [
      ...(ownProjects.length > 0 || is_audience_required ? [["", "Choose…"]] : []),
      ...ownProjects.map(({ project_id, name }) => [project_id, `Project ${name}`]),
      [EVERYONE, "Everyone in the group"],
    ];
    const hint = createElement("div", { role: "status" });
    const renderHint = () => patchChildren(hint, createHint(describeChoice(select.value, projects)));
    select = createSelect(options, { required: true, onchange: renderHint });
    renderHint();
    element.append(createField("Share with", select), hint);
    return projects;
  });
  // The submission reports the error.
  loading.catch(() => {});

  async function getParameters() {
    const projects = await loading;
    if (!select) return {};
    if (!select.value) throw new Error("choose who gets the files under “Share with”");
    if (select.value === EVERYONE) return { everyone: true };
    // A rule shows the text that it was given, so it gets the name unless that is ambiguous.
    const { name } = projects.find((project) => project.project_id === select.value);
    return { project: projects.filter((project) => project.name === name).length === 1 ? name : select.value };
  }
  return { element, getParameters };
}

function describeChoice(value, projects) {
  if (!value) return "Only the members of a project can see its files' names and open them.";
  if (value === EVERYONE) return `All ${formatCount(state.status.member_count, "member")} can see and open it.`;
  const { members } = projects.find((project) => project.project_id === value);
  return `Only ${describeMembers(members)} can see its name and open it.`;
}

/** Returns a select for a filter, which is hidden in a group without projects, and the function that fills it. */
export function createProjectFilter(attributes, getValue = (project) => project.project_id) {
  const select = createSelect([], { ...attributes, hidden: true });
  async function loadProjects() {
    const { projects } = await getJson("projects");
    const options = [["", "All projects"], ...projects.map((project) => [getValue(project), project.name])];
    const createOption = ([value, label]) => createElement("option", { value, "data-key": value }, label);
    patchChildren(select, options.map(createOption));
    select.hidden = projects.length === 0;
  }
  return { select, loadProjects };
}
