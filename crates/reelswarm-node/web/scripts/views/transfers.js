// The running transfers, the recent shares and the queue of fetches.

import { coalesceCalls, getJson, isFileRetracted, postJson } from "../api.js";
import { formatMessage } from "../daemon-messages.js";
import { createElement, patchChildren } from "../dom.js";
import { openRetractDialog } from "../file-actions.js";
import {
  formatBaseName,
  formatCount,
  formatDuration,
  formatId,
  formatPath,
  formatRate,
  formatSize,
} from "../format.js";
import { dismissShare, refreshState, state } from "../state.js";
import { createRateSummary, createThroughputPlot } from "../throughput-plot.js";
import {
  MAX_CARD_ROW_COUNT,
  createBadge,
  createButton,
  createCard,
  createCardRow,
  createCardRows,
  createEmptyState,
  createHint,
  createProgressBar,
  createTags,
  createViewHeader,
} from "../widgets.js";

const FETCH_PHASES = ["fetching", "verifying"];
const FINISHED_JOB_STATES = new Set(["completed", "cancelled"]);
const FINISHED_SHARE_STATES = new Set(["saved", "retracted"]);
const RESUMABLE_JOB_STATES = new Set(["paused", "failed", "cancelled"]);

const content = createElement("div.cards");
let jobs = [];
/** Whether the file of each shown resumable job is retracted, as of `checkedIndexVersion`. */
let retractions = new Map();
let checkedIndexVersion = 0;

const refreshView = coalesceCalls(async () => {
  ({ jobs } = await getJson("jobs"));
  const openJobs = jobs.filter((job) => !FINISHED_JOB_STATES.has(job.state));
  openJobs.sort((left, right) => right.priority - left.priority || left.job_id - right.job_id);
  const finishedJobs = jobs.filter((job) => FINISHED_JOB_STATES.has(job.state));
  finishedJobs.sort((left, right) => right.job_id - left.job_id);
  await loadRetractions([openJobs, finishedJobs].flatMap((list) => list.slice(0, MAX_CARD_ROW_COUNT)));
  const jobFileIds = new Set(jobs.filter((job) => job.state === "running").map((job) => job.file_id));
  const otherTransfers = state.transfers.filter(
    ({ phase, file_id }) => phase !== "sealing" && !jobFileIds.has(file_id),
  );
  const emptyState = createEmptyState("download", "The queue is empty", "Select a file in Files and press Enter.");
  patchChildren(
    content,
    createCard("Throughput", createRateSummary(state.samples), createThroughputPlot(state.samples)),
    state.shares.length && createCard("Recent shares", createCardRows(state.shares, renderShare)),
    createCard("Queue", openJobs.length ? createCardRows(openJobs, renderJob) : emptyState),
    otherTransfers.length && createCard("Other transfers", createCardRows(otherTransfers, renderTransfer)),
    finishedJobs.length && createCard("Finished", createCardRows(finishedJobs, renderJob)),
  );
});

async function loadRetractions(shownJobs) {
  if (checkedIndexVersion !== state.indexVersion) retractions = new Map();
  checkedIndexVersion = state.indexVersion;
  for (const { file_id } of shownJobs.filter((job) => RESUMABLE_JOB_STATES.has(job.state))) {
    if (!retractions.has(file_id)) retractions.set(file_id, await isFileRetracted(file_id));
  }
}

/** Counts the fetches and the pending or failed shares. */
function countActiveTransfers() {
  const fetchCount = state.transfers.filter(({ phase }) => FETCH_PHASES.includes(phase)).length;
  return fetchCount + state.shares.filter((share) => !FINISHED_SHARE_STATES.has(share.state)).length;
}

function findTransfer(fileId, phases) {
  return state.transfers.find((transfer) => transfer.file_id === fileId && phases.includes(transfer.phase));
}

function renderShare(share) {
  const transfer = findTransfer(share.file_id, ["sealing", "verifying"]);
  return createCardRow({
    key: share.file_id,
    title: share.name,
    labels: createBadge(share.state),
    details: [transfer && renderProgress(transfer), share.reason && createHint(formatMessage(share.reason))],
    buttons:
      share.is_dismissible || FINISHED_SHARE_STATES.has(share.state)
        ? createButton("Dismiss", () => dismissShare(share), { variant: "quiet" })
        : !state.status.is_removed &&
          createButton("Stop sharing…", () => openRetractDialog(share), { variant: "quiet" }),
  });
}

function renderJob(job) {
  const transfer = job.state === "running" && findTransfer(job.file_id, FETCH_PHASES);
  const isUnavailable = RESUMABLE_JOB_STATES.has(job.state) && retractions.get(job.file_id);
  // The daemon reports one transfer for each file, which has the size of only one of its jobs.
  const isOtherSelection = ({ state: jobState, file_id, include }) =>
    jobState === "running" && file_id === job.file_id && JSON.stringify(include) !== JSON.stringify(job.include);
  const sharedProgressHint = createHint(
    transfer?.waiting_reason ?? "Fetching together with other items of this share.",
  );
  return createCardRow({
    key: job.job_id,
    title: formatBaseName(job.path),
    labels: [
      createBadge(transfer?.waiting_reason ? "waiting" : job.state),
      (job.is_retracted || isUnavailable) && createBadge("retracted"),
      job.priority && createTags([`priority ${job.priority}`]),
    ],
    details: [
      createHint(formatPath(job.path)),
      transfer && (jobs.some(isOtherSelection) ? sharedProgressHint : renderProgress(transfer)),
      job.reason && createElement("p.form-error", {}, formatMessage(job.reason)),
      job.warnings && createElement("p", {}, job.warnings.map(formatMessage).join(". ")),
      job.is_retracted &&
        createElement("p.form-error", {}, "Its share was retracted. This output may be incomplete or wrong."),
    ],
    buttons: FINISHED_JOB_STATES.has(job.state)
      ? !isUnavailable && renderRetryButton(job)
      : renderJobButtons(job, isUnavailable),
  });
}

/** A cancelled job cannot be resumed, so a new one repeats it. */
function renderRetryButton(job) {
  const { job_id, file_id, path, include, priority, should_write_mhl } = job;
  const isRepetition = (other) => other.job_id > job_id && other.path === path;
  if (job.state !== "cancelled" || state.status.is_removed || jobs.some(isRepetition)) return undefined;
  const request = { file: file_id, path, include, priority, should_write_mhl, requires_confirmation: true };
  return createButton("Retry", () => postJson("jobs", request).then(refreshState));
}

function renderJobButtons(job, isUnavailable) {
  const updateJob = (action) => postJson("jobs/update", { job_id: job.job_id, action }).then(refreshState);
  const prioritizeJob = () => updateJob({ set_priority: Math.max(...jobs.map(({ priority }) => priority)) + 1 });
  const resumeLabel = { paused: "Resume", failed: "Retry" }[job.state];
  return [
    !isUnavailable && [
      createButton(resumeLabel ?? "Pause", () => updateJob(resumeLabel ? "resume" : "pause"), { "data-key": "toggle" }),
      createButton("Run first", prioritizeJob),
    ],
    createButton("Cancel", () => updateJob("cancel"), { variant: "quiet" }),
  ];
}

function renderTransfer(transfer) {
  const { file_id, name, phase, uploaded_bytes, uploadRate, peer_count } = transfer;
  const upload = `${formatSize(uploaded_bytes)} sent · ${formatRate(uploadRate)} · ${formatCount(peer_count, "peer")}`;
  const details =
    phase === "serving" ? createElement("p.muted.progress-summary", {}, upload) : renderProgress(transfer);
  return createCardRow({
    key: file_id,
    title: name ?? formatId(file_id),
    labels: createBadge(transfer.is_playback ? "playing" : phase),
    details,
  });
}

function renderVerification({ verified_bytes, size_bytes }) {
  const summary = `Verifying · ${formatSize(verified_bytes)} of ${formatSize(size_bytes)} read back from the drive`;
  const bar = createProgressBar(verified_bytes, size_bytes, "Verification");
  return [bar, createElement("p.muted.progress-summary", {}, summary)];
}

function renderProgress(transfer) {
  if (transfer.phase === "verifying") return renderVerification(transfer);
  const { completed_bytes, size_bytes, downloadRate, peer_count, waiting_reason } = transfer;
  const parts = [
    `${formatSize(completed_bytes)} of ${formatSize(size_bytes)}`,
    downloadRate &&
      `${formatRate(downloadRate)} · ${formatDuration((size_bytes - completed_bytes) / downloadRate)} left`,
    waiting_reason ?? formatCount(peer_count, "peer"),
  ];
  const summary = createElement("p.muted.progress-summary", {}, parts.filter(Boolean).join(" · "));
  return [createProgressBar(completed_bytes, size_bytes, "Progress"), summary];
}

const header = createViewHeader("Transfers", createHint("Transfers continue when this page is closed."));

export const transfersView = {
  name: "transfers",
  icon: "transfers",
  element: createElement("div.scrolling-view", {}, header, content),
  refreshView,
  getCount: countActiveTransfers,
};
