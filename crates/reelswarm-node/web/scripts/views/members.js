// The members and their devices, with invitations and removals.

import { coalesceCalls, getJson, postJson } from "../api.js";
import { openDialog } from "../dialog.js";
import { createElement, patchChildren } from "../dom.js";
import { foldText, formatCount, formatId, formatSharer, formatSize, formatTime } from "../format.js";
import { showChange } from "../notifications.js";
import { invalidateIndex, state } from "../state.js";
import {
  createButton,
  createCard,
  createCardRow,
  createCardRows,
  createCopyButton,
  createField,
  createHint,
  createInput,
  createRootKeyInput,
  createSelect,
  createTags,
  createViewHeader,
  MAX_CARD_ROW_COUNT,
} from "../widgets.js";
import { createAccessCache } from "./file-access.js";
import { renderLeaversCard } from "./leavers.js";
import { renderProjectsCard } from "./projects.js";
import { openRemoval } from "./removal.js";
import { renderRequestsCard } from "./requests.js";
import { renderSitesCard } from "./sites.js";
import { countEffects, renderUnconfirmedCard } from "./unconfirmed.js";
import { loadWaitingMachines, renderWaitingMachinesCard } from "./waiting-machines.js";

const ROLES = { member: "Member", admin: "Admin (needs the root key)" };
const LIFETIME_OPTIONS = [
  [86_400, "1 day"],
  [3600, "1 hour"],
  [604_800, "7 days"],
];
/** A change of a site does not change the index. */
const RELOAD_INTERVAL_MS = 10_000;

const content = createElement("div.cards");
const filterInput = createInput({
  type: "search",
  placeholder: "Name or site",
  "aria-label": "Filter members",
  oninput: renderMembers,
});
const inviteButton = createButton("Invite member…", openMemberInvitation, {
  variant: "primary",
  icon: "add",
  hidden: true,
});
let members = [];
let voidedFiles = [];
let sites = [];
let requests = [];
let leavers = [];
let projectList = { projects: [], outdated_devices: [] };
let loadedIndexVersion = 0;
let loadTimeMs = 0;
const { loadAccess, getAccess } = createAccessCache(() => voidedFiles.slice(0, MAX_CARD_ROW_COUNT), renderMembers);

const refreshView = coalesceCalls(async () => {
  if (loadedIndexVersion !== state.indexVersion || Date.now() > loadTimeMs + RELOAD_INTERVAL_MS) {
    [loadedIndexVersion, loadTimeMs] = [state.indexVersion, Date.now()];
    inviteButton.hidden = !state.status.is_admin;
    const routes = ["members", "voided", "sites", "projects", "requests", "leavers"];
    const replies = await Promise.all(routes.map((route) => getJson(route)));
    [{ members }, { files: voidedFiles }, { sites }, projectList, { requests }, { leavers }] = replies;
    loadAccess();
  }
  await loadWaitingMachines();
  renderMembers();
});

function renderMembers() {
  const isMatch = (text) => foldText(text).includes(foldText(filterInput.value.trim()));
  const matches = members.filter(({ name, devices }) => isMatch(name) || devices.some(({ site }) => isMatch(site)));
  patchChildren(
    content,
    !state.status?.is_admin && createHint("This is not an admin device, so it cannot invite or remove members."),
    renderWaitingMachinesCard(),
    renderRequestsCard(requests),
    renderUnconfirmedCard(),
    voidedFiles.length > 0 && createCard("Voided shares", createCardRows(voidedFiles, renderVoidedFile)),
    renderLeaversCard(leavers, projectList),
    renderProjectsCard(projectList, members),
    createCard(formatCount(matches.length, "member"), createCardRows(matches, renderMember)),
    renderSitesCard(sites),
  );
}

function renderVoidedFile(file) {
  const { file_id, name, size_bytes } = file;
  const sharer = formatSharer(file.sharer, getAccess(file)?.is_sharer_removed);

  function openRestoreDialog() {
    const rootKeyInput = createRootKeyInput();
    openDialog({
      title: `Restore “${name}”?`,
      content: [
        createHint("It returns to Files, and subscriptions fetch it. Restore it only if you trust the removed device."),
        createField("Root key file, if the device was an admin", rootKeyInput),
      ],
      submitLabel: "Restore",
      onSubmit: async () => {
        const reply = await postJson("restore", { file: file_id, root_key_path: rootKeyInput.value || undefined });
        showChange(reply, `Restored “${name}”.`);
        invalidateIndex();
      },
    });
  }
  return createCardRow({
    key: file_id,
    title: name,
    details: createHint(`${formatSize(size_bytes)} · shared by a removed device of ${sharer}, and hidden from Files`),
    buttons: state.status.is_admin && createButton("Restore…", openRestoreDialog, { variant: "quiet" }),
  });
}

function isOwnDevice(device) {
  return device.device_id === state.status.device_id;
}

function renderMember(member) {
  const isOwnMember = member.member_id === state.status.member_id;
  const confirmRemoval = () =>
    openRemoval(`${member.name} and all their devices`, { member: member.member_id }, member.is_admin);
  return createCardRow({
    key: member.member_id,
    title: member.name,
    labels: isOwnMember && createTags(["you"]),
    details: member.devices.map((device) => renderDevice(member, device)),
    buttons: state.status.is_admin && !isOwnMember && createButton("Remove…", confirmRemoval, { variant: "quiet" }),
  });
}

function renderDevice(member, device) {
  const { device_id, site, addresses, is_storage } = device;
  const confirmRemoval = () =>
    openRemoval(`device ${formatId(device_id)} of ${member.name}`, { device: device_id }, device.is_admin);
  const isRemovable = state.status.is_admin && member.devices.length > 1 && !isOwnDevice(device);
  const properties = [device.name, site, ...addresses, is_storage && "storage", isOwnDevice(device) && "this device"];
  return createElement(
    "div.inline.muted",
    { "data-key": device_id },
    createElement("code", {}, formatId(device_id)),
    createElement("span.truncated", {}, properties.filter(Boolean).join(" · ")),
    device.is_admin && createTags(["admin device"]),
    isRemovable && createButton("Remove device…", confirmRemoval, { variant: "quiet" }),
  );
}

function openMemberInvitation() {
  const nameInput = createInput({ required: true });
  const rootKeyInput = createRootKeyInput();
  const rootKeyField = createField("Root key file", rootKeyInput);
  // An invalid value would block the form even while it is hidden.
  const updateFields = () => (rootKeyInput.disabled = rootKeyField.hidden = roleSelect.value !== "admin");
  const roleSelect = createSelect(Object.entries(ROLES), { onchange: updateFields });
  updateFields();
  const fields = [createField("Member name", nameInput), createField("Role", roleSelect), rootKeyField];
  openInvitation("Invite a member", fields, () => ({
    invitee: { [roleSelect.value]: { name: nameInput.value.trim() } },
    root_key_path: (!rootKeyField.hidden && rootKeyInput.value) || undefined,
  }));
}

function openDeviceInvitation() {
  const hint = createHint("The new device acts as you and gets your keys.");
  openInvitation("Add a device", hint, () => ({ invitee: "device" }));
}

function openInvitation(title, fields, getRequest) {
  const lifetimeSelect = createSelect(LIFETIME_OPTIONS);
  openDialog({
    title,
    content: [fields, createField("Expires after", lifetimeSelect)],
    submitLabel: "Create invitation",
    onSubmit: async (dialog) => {
      const invitation = await postJson("invite", {
        ...getRequest(),
        lifetime_seconds: Number(lifetimeSelect.value),
      });
      // Closing first makes the next dialog restore the focus to the button that opened this one.
      dialog.close();
      showInvitation(invitation);
    },
  });
}

function showInvitation({ token, expires_at }) {
  openDialog({
    title: "Invitation created",
    content: [
      createHint(
        `Send this token privately. It works once, until ${formatTime(expires_at)}, while this device is online.`,
      ),
      createElement("code.code-block", { id: "invitation-token" }, token),
      createCopyButton("Copy token", token, { variant: "primary", autofocus: true }),
      createHint("On the new device, run:"),
      createElement("code.code-block", {}, "reelswarm join TOKEN --site SITE"),
    ],
  });
}

const subtitle = createHint("Everyone who can share and fetch in this group.");
const header = createViewHeader(
  "Members",
  subtitle,
  filterInput,
  createButton("Add my device…", openDeviceInvitation),
  inviteButton,
);

export const membersView = {
  name: "members",
  icon: "members",
  element: createElement("div.scrolling-view", {}, header, content),
  refreshView,
  getCount: countEffects,
};
