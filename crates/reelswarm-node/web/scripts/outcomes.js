// Reports the fetches that complete or fail, and the rules that fail, in whichever view is open.

import { coalesceCalls, getJson } from "./api.js";
import { rewordMessage } from "./daemon-messages.js";
import { formatBaseName, formatPath } from "./format.js";
import { showError, showNotification } from "./notifications.js";

/** A reply has the whole queue, so a full one of 10,000 jobs is polled only every 20 s. */
const POLL_DELAY_PER_JOB_MS = 2;
const RULE_NOUNS = { subscriptions: "subscription", watches: "watch" };

/** The result of `getOutcome` by job ID; undefined before the first reply. */
let jobOutcomes;
/** The notices by message, and the IDs of the jobs by notice. Each notice ends with its cause. */
const ruleNotices = new Map();
const jobNotices = new Map();
let nextJobPollTimeMs = 0;

export const reportOutcomes = coalesceCalls(() => Promise.all([reportJobs(), reportRules()]));

async function reportJobs() {
  if (performance.now() < nextJobPollTimeMs) return;
  const { jobs } = await getJson("jobs");
  nextJobPollTimeMs = performance.now() + jobs.length * POLL_DELAY_PER_JOB_MS;
  const changedJobs = jobs.filter((job) => getOutcome(job) !== jobOutcomes?.get(job.job_id));
  const { completed, failed, retrying } = Object.groupBy(changedJobs, getOutcome);
  if (completed && jobOutcomes) showNotification(`Fetched and verified ${describeJobs(completed)}.`);
  const showFailure = (failedJobs, summary) =>
    jobNotices.set(
      showError(`${summary}: ${rewordMessage(failedJobs[0].reason)}`),
      failedJobs.map((job) => job.job_id),
    );
  if (failed) showFailure(failed, `Could not fetch ${describeJobs(failed)}`);
  if (retrying) showFailure(retrying, `Cannot fetch ${describeJobs(retrying)} yet`);
  jobOutcomes = new Map(jobs.map((job) => [job.job_id, getOutcome(job)]));
  for (const [notice, jobIds] of jobNotices) {
    if (jobIds.some((jobId) => ["failed", "retrying"].includes(jobOutcomes.get(jobId)))) continue;
    notice.remove();
    jobNotices.delete(notice);
  }
}

/** A job stays "retrying" during its automatic attempts, so that a dismissed failure does not return after each. */
function getOutcome({ job_id, state, reason }) {
  const hasFailed = reason || jobOutcomes?.get(job_id) === "retrying";
  return hasFailed && ["queued", "running"].includes(state) ? "retrying" : state;
}

function describeJobs([job, ...others]) {
  return `“${formatBaseName(job.path)}”${others.length > 0 ? ` and ${others.length} more` : ""}`;
}

async function reportRules() {
  const failures = (await Promise.all(Object.entries(RULE_NOUNS).map(loadRuleFailures))).flat();
  for (const failure of failures.filter((other) => !ruleNotices.has(other)))
    ruleNotices.set(failure, showError(failure));
  for (const [failure, notice] of ruleNotices) {
    if (failures.includes(failure)) continue;
    notice.remove();
    ruleNotices.delete(failure);
  }
}

async function loadRuleFailures([route, noun]) {
  const { rules } = await getJson(route);
  return rules
    .filter(({ error }) => error)
    .map(({ rule, error }) => `The ${noun} for ${formatPath(rule.directory)} is failing: ${rewordMessage(error)}`);
}
