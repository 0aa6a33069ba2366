// Polls the daemon for the state that several views show. Polling pauses while the tab is hidden.

import { coalesceCalls, getJson, ignoreUnknownFile, isFileRetracted, postJson, setDeviceState } from "./api.js";
import { rewordMessage } from "./daemon-messages.js";
import { showError, showNotification } from "./notifications.js";

const POLL_INTERVAL_MS = 1000;
/** A suspended daemon, or a broken SSH tunnel, accepts a request and sends no reply. */
const POLL_TIMEOUT_MS = 4000;
const TIMEOUT_ERROR = new Error("the daemon is not responding; this page continues as soon as it does");
/** Extra polls after a command, so that a short transfer does not appear to take a whole interval. */
const FOLLOW_UP_DELAYS_MS = [0, 50, 100, 200, 400];
/** The daemon updates its byte counts periodically, so a shorter interval would give a wrong rate. */
const MIN_SAMPLE_INTERVAL_MS = 750;
export const HISTORY_DURATION_MS = 60_000;
/** In a large group the index digest changes at every poll, and each query of the index is a scan. */
const MIN_INDEX_REFRESH_INTERVAL_MS = 5000;
const MAX_SAVED_SHARE_COUNT = 20;
const SHARES_STORAGE_KEY = "shares";

export const state = {
  /** The reply of `GET /v1/status`; undefined before the first one. */
  status: undefined,
  /** The error of the latest poll, if it failed or is overdue. */
  error: undefined,
  /** Increases when the results of queries of the index may have changed. */
  indexVersion: 0,
  /** The elements of `GET /v1/transfers`, with `downloadRate` and `uploadRate` in bytes per second. */
  transfers: [],
  /** The total rates, oldest first: `timeMs`, `downloadRate` and `uploadRate`. */
  samples: [],
  /** The elements of `GET /v1/shares`, followed by the latest shares that this tab saw being saved. */
  shares: JSON.parse(sessionStorage.getItem(SHARES_STORAGE_KEY) ?? "[]"),
  /** The file that this tab has just shared, until the Files view starts to select it. */
  newFileId: undefined,
};

const shareNotices = new Map();
/** The `indexVersion` for which the saved shares were last checked for retractions. */
let checkedIndexVersion = 0;
let onStateChange = () => {};
let lastIndexRefresh = { timeMs: -Infinity };

export const refreshState = coalesceCalls(async () => {
  const timer = setTimeout(recordError, POLL_TIMEOUT_MS, TIMEOUT_ERROR);
  try {
    const [status, { transfers }] = await Promise.all([getJson("status"), getJson("transfers")]);
    recordStatus(status, performance.now());
    recordTransfers(transfers, performance.now());
    await refreshShares();
  } catch (error) {
    return recordError(error);
  } finally {
    clearTimeout(timer);
  }
  state.error = undefined;
  onStateChange();
});

function recordError(error) {
  Object.assign(state, { error, transfers: [], samples: [] });
  onStateChange();
}

export async function waitForCatchUp() {
  while (state.status?.state === "syncing") await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}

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

/** Selects a new share, and reports it even if it is saved before the next poll. That report replaces `notice`. */
export function trackShare(file_id, name, notice) {
  shareNotices.set(file_id, notice);
  state.newFileId = file_id;
  if (state.shares.some((share) => share.file_id === file_id)) return;
  state.shares = [{ file_id, name, state: "pending" }, ...state.shares];
}

export function untrackShare(fileId) {
  state.shares = state.shares.filter((share) => share.file_id !== fileId);
  refreshState();
}

export async function dismissShare({ file_id, is_dismissible }) {
  if (is_dismissible) await postJson("shares/dismiss", { file: file_id });
  untrackShare(file_id);
}

function recordStatus(status, timeMs) {
  state.status = status;
  setDeviceState(status.state);
  const hasChanged = (field) => status[field] !== lastIndexRefresh[field];
  const isDue = timeMs - lastIndexRefresh.timeMs >= MIN_INDEX_REFRESH_INTERVAL_MS;
  if (
    state.error ||
    ["state", "file_count", "unconfirmed_file_count", "device_count"].some(hasChanged) ||
    (isDue && ["index_digest", "key_version"].some(hasChanged))
  ) {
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
}

async function refreshShares() {
  const pendingShares = state.shares.filter((share) => share.state === "pending");
  const { shares } = await getJson("shares");
  const sharesById = new Map(shares.map((share) => [share.file_id, share]));
  for (const share of pendingShares) {
    const listedShare = sharesById.get(share.file_id);
    // A share also leaves the list when it is retracted or dismissed.
    const reply = listedShare ?? (await getJson("share", { file: share.file_id }).catch(ignoreUnknownFile));
    Object.assign(share, { state: reply?.state, reason: reply?.reason });
    if (share.state !== "pending") {
      shareNotices.get(share.file_id)?.remove();
      shareNotices.delete(share.file_id);
    }
    if (share.state === "saved") showNotification(`“${share.name}” is saved.`);
    if (listedShare?.state === "failed") showError(`“${share.name}” is not saved: ${rewordMessage(share.reason)}`);
  }
  if (checkedIndexVersion !== state.indexVersion) {
    checkedIndexVersion = state.indexVersion;
    for (const share of state.shares.filter((other) => other.state === "saved")) {
      if (await isFileRetracted(share.file_id)) share.state = "retracted";
    }
  }
  const isKept = (share) => !sharesById.has(share.file_id) && ["pending", "saved", "retracted"].includes(share.state);
  state.shares = [...shares, ...state.shares.filter(isKept).slice(0, MAX_SAVED_SHARE_COUNT)];
  sessionStorage.setItem(SHARES_STORAGE_KEY, JSON.stringify(state.shares.slice(-MAX_SAVED_SHARE_COUNT)));
}
