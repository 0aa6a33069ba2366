// Asks the holders of the files that a decision affects, because the index also lists holders that are off.

import { postJson } from "../api.js";

/**
 * Resolves to a map from the ID of each file that the `devices` or the devices of `member` hold or have shared, and that
 * no other device confirms now, to its `name` and the members who are its other listed `holders`.
 */
export async function findUnansweredFiles({ member, devices = [] }, signal) {
  const { files } = await postJson("unanswered-files", { member, devices }, signal);
  return new Map(files.map((file) => [file.file_id, file]));
}
