// The client of the daemon's local API, which docs/api.md specifies.

import { rewordMessage } from "./daemon-messages.js";

const TOKEN_STORAGE_KEY = "token";

/** The `state` in the latest reply of `GET /v1/status`. */
let deviceState = "syncing";

export function setDeviceState(state) {
  deviceState = state;
}

export class ApiError extends Error {
  constructor({ kind, message }) {
    super(rewordMessage(message));
    this.kind = kind;
  }
}

/** Moves the access token from the URL's fragment to this tab's storage, where it survives a reload. */
export function storeToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
    history.replaceState(null, "", "/");
  }
}

/** Omits the `parameters` that are undefined or empty. Asks for the local view only while a banner says so. */
export function getJson(route, parameters = {}, signal) {
  const entries = Object.entries(parameters).filter(([, value]) => value !== undefined && value !== "");
  return sendRequest(`${route}?${new URLSearchParams(entries)}`, { method: "GET", signal }, deviceState !== "ready");
}

/** A command waits for a running catch-up. */
export function postJson(route, body, signal) {
  return sendRequest(route, { method: "POST", body: JSON.stringify(body), signal }, deviceState === "isolated");
}

async function sendRequest(route, options, isOffline) {
  const token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  const headers = {
    Authorization: `Bearer ${token}`,
    "Content-Type": "application/json",
    "Reelswarm-Offline": isOffline,
  };
  const response = await fetch(`/v1/${route}`, { ...options, headers }).catch(throwConnectionError);
  const reply = await response.json().catch(throwConnectionError);
  if (!response.ok) throw new ApiError(reply.error);
  for (const file of reply?.files ?? reply?.versions ?? []) revealName(file);
  return reply;
}

/** The page shows the private name and tags of a project file in place of its placeholder. */
function revealName(file) {
  if (file.private_name !== undefined) Object.assign(file, { name: file.private_name, tags: file.private_tags });
}

function throwConnectionError() {
  const message = "the daemon does not answer; start it, then run `reelswarm ui` to open this page again";
  throw new ApiError({ kind: "daemon_not_running", message });
}

export async function isFileRetracted(fileId) {
  return (await getJson("page/file-access", { file_id: fileId })).is_retracted;
}

export function ignoreUnknownFile(error) {
  if (error.kind !== "unknown_file") throw error;
}

/** Wraps `load` so that one call runs at a time, and the calls made meanwhile become one further call. */
export function coalesceCalls(load) {
  let isRunning = false;
  let isRequested = false;
  return async () => {
    isRequested = true;
    if (isRunning) return;
    isRunning = true;
    while (isRequested) {
      isRequested = false;
      // A banner reports a stopped daemon.
      await load().catch((error) => error.kind === "daemon_not_running" || reportError(error));
    }
    isRunning = false;
  };
}
