// The sites with their networks and limits, as a card of the Members view.

import { postJson } from "../api.js";
import { openDialog } from "../dialog.js";
import { createElement } from "../dom.js";
import { formatCount, formatId, formatRate } from "../format.js";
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
} from "../widgets.js";

export function renderSitesCard(sites) {
  const addButton = state.status?.is_admin && createButton("Add site…", () => openNetworks(), { variant: "quiet" });
  const footer = addButton && createElement("div.card-row", { "data-key": "/add" }, addButton);
  return createCard("Sites", createCardRows(sites, renderSite), footer);
}

function renderSite(site) {
  const devices = site.outdated_devices.map(({ member, device_id }) => `${member} · ${formatId(device_id)}`);
  return createCardRow({
    key: site.name,
    title: site.name,
    details: [
      createHint([formatCount(site.device_count, "device"), ...site.networks, describeLimit(site)].join(" · ")),
      devices.length > 0 &&
        createElement("p.form-error", {}, `These devices ignore the limit until an upgrade: ${devices.join(", ")}.`),
    ],
    buttons: state.status.is_admin && [
      createButton("Networks…", () => openNetworks(site), { variant: "quiet" }),
      createButton("Limit…", () => openLimit(site), { variant: "quiet" }),
    ],
  });
}

function describeLimit({ limit_bytes_per_second, schedule, time_zone }) {
  if (limit_bytes_per_second === null) return "unlimited";
  return `at most ${formatRate(limit_bytes_per_second)}${schedule ? `, ${schedule} ${time_zone}` : ""}`;
}

/** Without `site`, the dialog declares a new one. */
function openNetworks(site) {
  const oldNetworks = site?.networks ?? [];
  const nameInput = createInput({ required: true, value: site?.name ?? "", disabled: Boolean(site) });
  const networksInput = createInput({ required: !site, value: oldNetworks.join(", "), placeholder: "10.20.0.0/16" });
  openDialog({
    title: site ? `Networks of “${site.name}”` : "Add a site",
    content: [
      createHint("A device that joins from one of these networks belongs to the site."),
      createField("Site name", nameInput),
      createField("Networks, separated by commas", networksInput),
    ],
    submitLabel: "Save",
    onSubmit: async () => {
      const [name, networks] = [nameInput.value, networksInput.value.split(/[\s,]+/).filter(Boolean)];
      const removedNetworks = oldNetworks.filter((network) => !networks.includes(network));
      const addedNetworks = networks.filter((network) => !oldNetworks.includes(network));
      let reply;
      if (addedNetworks.length > 0) reply = await postJson("sites/add", { name, networks: addedNetworks });
      if (removedNetworks.length > 0) reply = await postJson("sites/remove", { name, networks: removedNetworks });
      if (reply) showChange(reply, `Saved the networks of “${reply.name}”.`);
      invalidateIndex();
    },
  });
}

function openLimit({ name, limit_bytes_per_second, schedule, time_zone }) {
  const rate = limit_bytes_per_second === null ? "" : `${(limit_bytes_per_second / 125_000).toFixed(6)} Mbit/s`;
  const rateInput = createInput({ value: rate.replace(/\.0+ /, " "), placeholder: "unlimited" });
  const scheduleInput = createInput({ value: schedule ?? "", placeholder: "always" });
  const timeZoneInput = createInput({ value: time_zone ?? Intl.DateTimeFormat().resolvedOptions().timeZone });
  openDialog({
    title: `Limit “${name}”`,
    content: [
      createHint("The most that all devices of the site together exchange with other sites, in each direction."),
      createField("Rate, such as 200 Mbit/s", rateInput),
      createField("Times, such as Mon-Fri 09:00-19:00", scheduleInput),
      createField("Time zone", timeZoneInput),
    ],
    submitLabel: "Save",
    onSubmit: async () => {
      const hasSchedule = rateInput.value.trim() && scheduleInput.value.trim();
      const times = hasSchedule ? { schedule: scheduleInput.value, time_zone: timeZoneInput.value } : {};
      const reply = await postJson("sites/limit", { name, rate: rateInput.value.trim() || "unlimited", ...times });
      showChange(reply, `Saved the limit of “${name}”.`);
      invalidateIndex();
    },
  });
}
