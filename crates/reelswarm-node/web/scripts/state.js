// Polls the daemon for the state that several views show. Polling pauses while the tab is hidden.

import { coalesceCalls, getJson } from "./api.js";
import { showError, showNotification } from "./notifications.js";

const POLL_INTERVAL_MS = 1000;
/** Extra polls after a command, so that a short transfer does not appear to take a whole interval. */
const FOLLOW_UP_DELAYS_MS = [0, 50, 100, 200, 400];
/** The daemon updates its byte counts periodically, so a shorter interval would give a wrong rate. */
const MIN_SAMPLE_INTERVAL_MS = 750;
export const HISTORY_DURATION_MS = 60_000;
/** In a large group the index digest changes at every poll, and each query of the index is a scan. */
const MIN_INDEX_REFRESH_INTERVAL_MS = 5000;
/** Each pending share costs one request per poll. */
const MAX_TRACKED_SHARE_COUNT = 20;
const SHARES_STORAGE_KEY = "shares";

export const state = {
  /** The reply of `GET /v1/status`; undefined before the first one. */
  status: undefined,
  /** The error of the latest poll, if it failed. */
  error: undefined,
  /** Increases when the results of queries of the index may have changed. */
  indexVersion: 0,
  /** The elements of `GET /v1/transfers`, with `downloadRate` and `uploadRate` in bytes per second. */
  transfers: [],
  /** The total rates, oldest first: `timeMs`, `downloadRate` and `uploadRate`. */
  samples: [],
  /** The shares that this tab started or observed during sealing, newest first: `file_id`, `name`, `state`, `reason`. */
  shares: JSON.parse(sessionStorage.getItem(SHARES_STORAGE_KEY) ?? "[]"),
};

let onStateChange = () => {};
let lastIndexRefresh = { timeMs: -Infinity };

export const refreshState = coalesceCalls(async () => {
  try {
    const [status, { transfers }] = await Promise.all([getJson("status"), getJson("transfers")]);
    recordStatus(status, performance.now());
    recordTransfers(transfers, performance.now());
    // `GET /v1/share` would block until the catch-up ends.
    if (status.state !== "syncing") await refreshShares();
    state.error = undefined;
  } catch (error) {
    Object.assign(state, { error, transfers: [], samples: [] });
  }
  onStateChange();
});

export function startPolling(listener) {
  onStateChange = listener;
  const refreshIfVisible = () => document.hidden || refreshState();
  setInterval(refreshIfVisible, POLL_INTERVAL_MS);
  document.addEventListener("visibilitychange", refreshIfVisible);
  refreshState();
}

/** Call it after a command that starts a transfer. */
export function followTransfer() {
  for (const delayMs of FOLLOW_UP_DELAYS_MS) setTimeout(refreshState, delayMs);
}

/** Makes the views show a change that this tab made, without the delay of `MIN_INDEX_REFRESH_INTERVAL_MS`. */
export function invalidateIndex() {
  lastIndexRefresh = { timeMs: -Infinity };
  refreshState();
}

export function trackShare(file_id, name) {
  if (state.shares.some((share) => share.file_id === file_id)) return;
  // Drops the oldest saved share. If there is none, the index is -1, which drops the oldest share.
  const index = state.shares.findLastIndex((share) => share.state === "saved");
  const shares = state.shares.toSpliced(index, state.shares.length < MAX_TRACKED_SHARE_COUNT ? 0 : 1);
  state.shares = [{ file_id, name, state: "pending" }, ...shares];
}

export function untrackShare(fileId) {
  state.shares = state.shares.filter((share) => share.file_id !== fileId);
  refreshState();
}

function recordStatus(status, timeMs) {
  state.status = status;
  const hasChanged = (field) => status[field] !== lastIndexRefresh[field];
  const isDue = timeMs - lastIndexRefresh.timeMs >= MIN_INDEX_REFRESH_INTERVAL_MS;
  if (state.error || hasChanged("file_count") || hasChanged("device_count") || (isDue && hasChanged("index_digest"))) {
    lastIndexRefresh = { ...status, timeMs };
    state.indexVersion += 1;
  }
}

function recordTransfers(transfers, timeMs) {
  const elapsedMs = timeMs - (state.samples.at(-1)?.timeMs ?? -Infinity);
  if (elapsedMs < MIN_SAMPLE_INTERVAL_MS) return;
  const previousTransfers = new Map(state.transfers.map((transfer) => [transfer.file_id, transfer]));
  state.transfers = transfers.map((transfer) => {
    const previous = previousTransfers.get(transfer.file_id) ?? transfer;
    const computeRate = (field) => Math.max(transfer[field] - previous[field], 0) / (elapsedMs / 1000);
    return { ...transfer, downloadRate: computeRate("downloaded_bytes"), uploadRate: computeRate("uploaded_bytes") };
  });
  const sumRates = (field) => state.transfers.reduce((sum, transfer) => sum + transfer[field], 0);
  state.samples = state.samples.filter((sample) => timeMs - sample.timeMs <= HISTORY_DURATION_MS);
  state.samples.push({ timeMs, downloadRate: sumRates("downloadRate"), uploadRate: sumRates("uploadRate") });
  for (const { phase, file_id, name } of transfers) {
    if (phase === "sealing" && name) trackShare(file_id, name);
  }
}

async function refreshShares() {
  for (const share of state.shares.filter((share) => share.state === "pending")) {
    const reply = await getJson("share", { file: share.file_id }).catch((error) => {
      if (error.kind !== "unknown_file") throw error;
      return { state: "failed", reason: error.message };
    });
    if (!state.shares.includes(share)) continue;
    Object.assign(share, reply);
    if (share.state === "saved") showNotification(`“${share.name}” is saved.`);
    if (share.state === "failed") showError(`“${share.name}” is not saved: ${share.reason}`);
  }
  sessionStorage.setItem(SHARES_STORAGE_KEY, JSON.stringify(state.shares));
}
