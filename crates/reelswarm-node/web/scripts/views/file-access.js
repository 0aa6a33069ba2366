// What the rows of the file list show beyond the group's index.

import { coalesceCalls, getJson } from "../api.js";
import { state } from "../state.js";

/** Returns `loadAccess`, which asks about each of `listFiles()` once per version of the index, and `getAccess`. */
export function createAccessCache(listFiles, onChange) {
  let replies = new Map();
  const loadAccess = coalesceCalls(async () => {
    const { indexVersion } = state;
    const nextReplies = new Map();
    for (const { file_id } of listFiles()) {
      const reply = replies.get(file_id);
      const isCurrent = reply?.indexVersion === indexVersion;
      nextReplies.set(
        file_id,
        isCurrent ? reply : { ...(await getJson("page/file-access", { file_id })), indexVersion },
      );
    }
    replies = nextReplies;
    onChange();
  });
  return { loadAccess, getAccess: (file) => replies.get(file.file_id) };
}
