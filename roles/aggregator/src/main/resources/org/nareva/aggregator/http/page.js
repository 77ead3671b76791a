// Renders dashboard/state.json.
import { createElement, setContent, Table } from "./dom.js";
import { createPlot } from "./plot.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 15000;
/** Above the age that a hung server causes: two probe timeouts of 2 s, and two poll intervals. */
const MAX_AGE_MS = 8000;
/** A replica answers at once, unless it has stopped collecting after 10 s without a request. */
const MAX_RESPONSE_MS = 3000;
const UP_STATES = ["leader", "follower", "idle", "key issued", "approved", "unmasked"];
const GOOD_STATES = [...UP_STATES, "online", "checking in", "collecting", "sending", "delivered", "running", "finished"];
const WARNING_STATES = ["left out", "unknown", "starting", "reconnecting", "silent", "budget spent", "paused", "closed"];
const TIME_UNITS = [["day", 86400], ["hour", 3600], ["minute", 60], ["second", 1]];
const RELATIVE_TIME = new Intl.RelativeTimeFormat("en", { numeric: "auto" });
const ABSOLUTE_TIME = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });
const PHASE_NAMES = {
  PHASE_IDLE: "No round has opened",
  PHASE_OPEN: "Checking in",
  PHASE_COLLECTING: "Collecting",
  PHASE_DEADLINE_PASSED: "Deadline passed",
  PHASE_SEALED: "Unmasking",
  PHASE_ENDED: "Saved",
};

let state = null;
let serverClockOffset = 0;
let requestFailure = "";
/** True from when the page is hidden, and stops polling, until its next response. */
let isResuming = true;

const getServerTime = () => Date.now() + serverClockOffset;
const formatCount = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
const formatDate = (time) => ABSOLUTE_TIME.format(new Date(time));
/** Rounds up, so that a displayed spend is never too low. */
const formatEpsilon = (spend) => `ε ${spend.epsilon_is_upper_bound ? "at most " : ""}${Math.ceil(spend.epsilon_spent * 100) / 100}`;
const isUp = (node) => UP_STATES.includes(node.state);

function createTime(time) {
  const seconds = (new Date(time) - getServerTime()) / 1000;
  if (Number.isNaN(seconds)) return "unknown";
  const [unit, size] = TIME_UNITS.find(([, size]) => Math.abs(seconds) >= 2 * size) ?? TIME_UNITS.at(-1);
  return createElement("span", { title: formatDate(time) }, RELATIVE_TIME.format(Math.trunc(seconds / size), unit));
}

function createBadge(badgeState, text = badgeState) {
  const level = GOOD_STATES.includes(badgeState) ? "good" : WARNING_STATES.includes(badgeState) ? "warning" : "critical";
  return createElement("span", { className: `badge ${level}` }, text);
}

const createNodeBadge = (node) => createBadge(node.state, isUp(node) && node.state !== "leader" ? node.id : `${node.id}: ${node.state}`);

/** Each line is a node, a string or an array of them. A falsy line is omitted. */
function setLines(id, ...lines) {
  setContent(id, ...lines.filter(Boolean).map((line) => createElement("p", {}, ...[line].flat())));
}

const regionTable = new Table("regions", 6, (region) => [
  region.id,
  createBadge(region.state),
  region.state === "no leader" ? `unknown, of ${region.site_count}` : `${region.connected} of ${region.site_count}`,
  [createElement("progress", { max: Math.max(1, region.site_count), value: region.accepted, ariaHidden: true }), region.accepted],
  region.replicas.map(createNodeBadge),
]);

const createVersionLink = (task, version) =>
  createElement("a", { href: createUrl(`v1/tasks/${task.id}/models/${version}/weights`), download: `${task.id}-version-${version}.safetensors` }, `Version ${version}`);

const taskTable = new Table("tasks", 6, (task) => [
  task.id,
  createBadge(task.state),
  task.label ? `${task.kind}: ${task.label}` : task.kind,
  `${(100 * task.share).toFixed(2)}%`,
  task.round_limit ? `${task.round_count} of ${task.round_limit}` : `${task.round_count}`,
  task.kind === "training"
    ? createVersionLink(task, task.latest_version)
    : task.latest_version > 0 && createElement("a", { href: createUrl(`v1/tasks/${task.id}/result`) }, "Result"),
  task.approved_version && createVersionLink(task, task.approved_version),
]);

const siteTable = new Table("sites", 10, (site) => [
  site.id,
  site.region,
  createBadge(site.state),
  site.last_contact_at ? createTime(site.last_contact_at) : "unknown",
  site.last_included_round
    ? [`${site.last_included_is_lower_bound ? "at least " : ""}round ${site.last_included_round}`, ...(site.last_included_at ? [", ", createTime(site.last_included_at)] : [])]
    : site.epsilon_spent === 0 ? "never" : "unknown",
  site.epsilon_spent === null ? "unknown" : `${formatEpsilon(site)} spent, ${formatCount(site.remaining_releases, "round")} left`,
  site.software_version ?? "unknown",
  site.last_refusal && `Round ${site.last_refused_round}: ${site.last_refusal.summary} (${site.last_refusal.detail})`,
]);

const waitTable = new Table("waits", 5, ({ round, waited_for: wait }) => [`Round ${round}`, wait.step, `${wait.seconds.toFixed(1)} s`, wait.region, wait.site]);

const refusalTable = new Table("refusals", 6, ({ round, subject, cause }) => [
  `Round ${round.round}`,
  round.ended_at && createTime(round.ended_at),
  subject,
  `${cause.summary} (${cause.detail})`,
]);

function renderHealth() {
  const healthy = { severity: "good", summary: "Healthy: every server answers and every site is online.", action: "" };
  const unknown = { severity: "warning", summary: "The federation's health is unknown.", action: "" };
  const problems = state.problems.length > 0 ? state.problems : [findStaleCause() || isResuming ? unknown : healthy];
  setContent("health", ...problems.map(({ severity, summary, action }) => createElement("p", { className: `problem ${severity}` }, createElement("b", {}, summary), " ", action)));
  document.title = `${problems[0].severity === "critical" ? "(!) " : ""}Nareva: ${state.federation}`;
}

function renderSummary() {
  const { round, budget, timeline } = state;
  const isLastRound = Boolean(timeline.training_ends_at) && timeline.training_ends_at === timeline.round_opened_at;
  const isFinished = state.finished || (isLastRound && round.phase === "PHASE_ENDED" && !round.refused);
  setContent("federation", state.federation);
  setContent("source", `${formatCount(state.sites.length, "site")} in ${formatCount(state.regions.length, "region")} · from ${state.served_by}, `, createTime(state.collected_at_millis));
  setContent("round", round.number);
  setLines(
    "round-note",
    round.task && `Task ${round.task}`,
    [round.refused ? "Refused" : PHASE_NAMES[round.phase], round.floor && round.phase !== "PHASE_ENDED" ? `, needs ${formatCount(round.floor, "site")}` : ""],
    timeline.round_opened_at && ["Opened ", createTime(timeline.round_opened_at)],
    timeline.next_round_at && !isFinished && (new Date(timeline.next_round_at) > getServerTime() ? ["Next round ", createTime(timeline.next_round_at)] : "Next round is due"),
  );
  const saved = state.history.findLast((entry) => entry.task === "main" && entry.version === state.latest_version);
  const score = state.auc.find((entry) => entry.version === state.latest_version);
  setContent("model", `Version ${state.latest_version ?? "unknown"}`);
  setLines(
    "model-note",
    state.tasks.length > 1 && "Task main",
    [saved && formatCount(saved.site_count, "site"), score && `AUC ${score.auc.toFixed(3)}`].filter(Boolean).join(", "),
    state.version_saved_at_millis && ["Saved ", createTime(state.version_saved_at_millis)],
  );
  Object.assign(document.getElementById("download"), {
    hidden: state.latest_version === null,
    href: createLatestUrl("weights"),
    download: `${state.federation}-version-${state.latest_version}.safetensors`,
  });
  setContent("budget", formatCount(budget.remaining_releases, "round"));
  const exceedsPlan = budget.remaining_releases > budget.planned_releases || (!budget.epsilon_is_upper_bound && budget.epsilon_spent > budget.epsilon_cap);
  setLines(
    "budget-note",
    exceedsPlan ? `by the sites' own caps; the roster plans ε ${budget.epsilon_cap}` : `of ${budget.planned_releases.toLocaleString("en")} planned`,
    state.sites.some((site) => site.epsilon_spent === null)
      ? "spend unknown"
      : `${formatEpsilon(budget)}${exceedsPlan ? "" : ` of ${budget.epsilon_cap}`} spent`,
    timeline.budget_ends_at && `Ends ${formatDate(timeline.budget_ends_at)}`,
  );
  const end = timeline.training_ends_at;
  const forecast = !end ? "Unknown" : isLastRound ? "Last round" : createTime(end);
  setContent("end", isFinished ? "Finished" : state.paused ? "Paused" : forecast);
  setLines("end-note", end && formatDate(end), end && !isFinished && "if every site joins every round");
  setContent("national", ...state.national.map(createNodeBadge));
  setContent("holders", ...state.key_holders.map(createNodeBadge));
}

function renderPlots() {
  const listPoints = (key, unit) =>
    state.history.map((entry) => ({
      x: entry.round,
      y: entry[key],
      refused: entry.version === 0,
      label: `Round ${entry.round}${entry.version === 0 ? " (refused)" : ""}: ${entry[key]} ${unit}`,
    }));
  const scores = state.auc.map(({ version, auc }) => ({ x: version, y: auc, label: `Version ${version}: ${auc.toFixed(4)}` }));
  const renderPlot = (name, points, options) => {
    setContent(`${name}-plot`, createPlot(points, options));
    setLines(`${name}-values`, ...points.map((point) => point.label).toReversed());
  };
  renderPlot("time", listPoints("duration_s", "s"), { title: "Round time", xLabel: "round", yRange: [0], minStep: 0.1 });
  renderPlot("sites", listPoints("site_count", "sites"), { title: "Sites included", xLabel: "round", yRange: [0, state.sites.length], minStep: 1 });
  renderPlot("auc", scores, { title: "AUC", xLabel: "version", yRange: [], minStep: 0.01 });
  document.querySelectorAll(".legend").forEach((legend) => (legend.hidden = state.history.every((entry) => entry.version > 0)));
  setContent("auc-note", state.validation_problem);
}

/** Returns a higher number for a region in more trouble. */
function rankRegion(region) {
  const symptoms = [region.connected < region.site_count, !region.replicas.every(isUp), ["refused", "left out"].includes(region.state), region.state === "no leader"];
  return symptoms.lastIndexOf(true);
}

function renderTables() {
  document.getElementById("tasks-section").hidden = state.tasks.length < 2;
  taskTable.renderRows(state.tasks.toReversed().toSorted((first, second) => (second.state === "running") - (first.state === "running")));
  regionTable.renderRows(state.regions.toSorted((first, second) => rankRegion(second) - rankRegion(first)));
  const terms = document.getElementById("search").value.toLowerCase().split(/\s+/);
  // Every version has digits, so only a term with a dot is compared with it.
  const matchesTerm = (site, term) => [site.id, site.region, site.state, term.includes(".") ? site.software_version : ""].join(" ").toLowerCase().includes(term);
  siteTable.renderRows(state.sites.filter((site) => terms.every((term) => matchesTerm(site, term))));
  waitTable.renderRows(state.recent_rounds.filter((round) => round.waited_for).toReversed());
  setContent("refusals-title", `Refused rounds and regions in the last ${formatCount(state.recent_rounds.length, "round")}`);
  refusalTable.renderRows(
    state.recent_rounds.toReversed().flatMap((round) =>
      [["the whole round", round.refusal], ...Object.entries(round.refused_children)].filter(([, cause]) => cause).map(([subject, cause]) => ({ round, subject, cause })),
    ),
  );
}

function findStaleCause() {
  const replica = state?.served_by ?? "This replica";
  if (requestFailure) return `${replica} does not answer (${requestFailure}).`;
  if (!state) return "";
  if (!state.current) return `${replica} cannot reach a national leader, so its data may be out of date.`;
  return !isResuming && getServerTime() - state.collected_at_millis > MAX_AGE_MS ? `${replica} is slow to update its data.` : "";
}

function renderStaleNotice() {
  const cause = findStaleCause();
  document.getElementById("stale").hidden = !cause;
  document.querySelector("main").classList.toggle("stale", Boolean(cause) || isResuming);
  setContent("stale-cause", cause);
  if (!state) return;
  const links = state.national
    .filter((node) => node.id !== state.served_by && /^https?:\/\//.test(node.dashboard_url))
    .flatMap((node) => [" ", createElement("a", { href: node.dashboard_url }, node.id)]);
  setContent("stale-detail", "This page was updated ", createTime(state.collected_at_millis), links.length > 0 ? ". Other replicas:" : ".", ...links);
}

function renderPage() {
  renderStaleNotice();
  if (!state) return;
  document.querySelector("main").hidden = false;
  renderHealth();
  renderSummary();
  renderTables();
}

/** A request fails if its URL inherits a user name from the page's address; the origin has none. */
const createUrl = (path) => new URL(path, location.origin + location.pathname);
/** The query separates federations at one address, whose files earlier releases let browsers keep for a year. */
const createLatestUrl = (file) => createUrl(`v1/models/${state.latest_version}/${file}?saved_at=${state.version_saved_at_millis}`).href;

const evaluationTable = new Table("evaluation", 8, (group) => [
  group.name,
  `about ${group.record_count.toLocaleString("en")}`,
  ...[group.auc, group.brier_score, group.mean_prediction, group.observed_rate].map((estimate) =>
    estimate ? `${estimate.value.toFixed(3)} ± ${estimate.margin.toFixed(3)}` : "too noisy",
  ),
]);
let evaluationUrl = null;

/** Requests each version's private evaluation once, and again at the next poll after a failure. */
async function fetchEvaluation() {
  const url = state.has_evaluation && state.latest_version !== null ? createLatestUrl("evaluation") : null;
  if (!url) document.getElementById("evaluation-section").hidden = true;
  if (url === evaluationUrl) return;
  evaluationUrl = url;
  if (!url) return;
  const version = state.latest_version;
  try {
    const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok && response.status !== 404) throw new Error(`status ${response.status}`);
    const { groups = [], gradient_rounds_since: age = 0 } = await response.json();
    if (url !== evaluationUrl) return;
    document.getElementById("evaluation-section").hidden = groups.length === 0;
    evaluationTable.renderRows(groups);
    setContent("evaluation-note", `Measured ${age ? `${formatCount(age, "training round")} before` : "on"} version ${version}. The 95% intervals include the privacy noise.`);
  } catch {
    evaluationUrl = null;
  }
}

async function fetchState() {
  const timer = isResuming ? null : setTimeout(() => (requestFailure ||= "timeout"), MAX_RESPONSE_MS);
  try {
    const response = await fetch(createUrl("dashboard/state.json"), { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(`status ${response.status}`);
    serverClockOffset = Number(response.headers.get("Nareva-Time-Millis")) - Date.now();
    state = await response.json();
    requestFailure = "";
    renderPlots();
    fetchEvaluation();
  } catch (error) {
    requestFailure = error.name === "TimeoutError" ? "timeout" : error.message;
  }
  clearTimeout(timer);
  isResuming = false;
}

document.getElementById("search").addEventListener("input", renderTables);
// Ages advance while a request hangs.
setInterval(() => document.hidden || renderPage(), POLL_INTERVAL_MS);
for (;;) {
  await fetchState();
  renderPage();
  do {
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    isResuming ||= document.hidden;
  } while (document.hidden);
}
