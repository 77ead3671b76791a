// Renders dashboard/state.json. Text from other nodes is inserted only as text nodes.
import { createPlot } from "./plot.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 15000;
const NODE_SYMBOLS = { leader: "L", follower: "✓", up: "✓", starting: "…", unreachable: "✕", expired: "!", outdated: "!", unknown: "?" };
const FAILED_STATES = ["unreachable", "expired", "outdated"];
const MAX_CERTIFICATE_WARNINGS = 5;
const PHASE_NAMES = {
  PHASE_IDLE: "No round has opened",
  PHASE_OPEN: "Checking in",
  PHASE_COLLECTING: "Collecting",
  PHASE_DEADLINE_PASSED: "Deadline passed",
  PHASE_SEALED: "Unmasking",
  PHASE_ENDED: "Saved",
};

function createElement(name, properties, ...children) {
  const element = Object.assign(document.createElement(name), properties);
  element.append(...children);
  return element;
}

/** Leaves unchanged content in the document, which preserves a selection or an open tooltip. */
function setContent(id, ...children) {
  const element = document.getElementById(id);
  const replacement = element.cloneNode(false);
  replacement.append(...children);
  if (!replacement.isEqualNode(element)) element.replaceChildren(...replacement.childNodes);
}

function createRow(...cells) {
  return createElement("tr", {}, ...cells.map((cell) => (cell.tagName === "TD" ? cell : createElement("td", {}, ...[cell].flat()))));
}

function createNodeSymbols(nodes) {
  return nodes.map(({ id, state }) => {
    const title = `${id}: ${state}`;
    return createElement("span", { className: `node ${state}`, title, role: "img", ariaLabel: title }, NODE_SYMBOLS[state]);
  });
}

const formatCount = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
const countReachable = (nodes) => nodes.filter((node) => node.state === "up").length;
const countNotFailed = (nodes) => nodes.filter((node) => !FAILED_STATES.includes(node.state)).length;

function describeCertificates(warnings) {
  const omittedCount = warnings.length - MAX_CERTIFICATE_WARNINGS;
  const suffix = omittedCount > 0 ? `; the status command lists ${omittedCount} more` : "";
  return warnings.length > 0 && `Renewal is due: ${warnings.slice(0, MAX_CERTIFICATE_WARNINGS).join("; ")}${suffix}.`;
}

function renderNotices(notices, isStale) {
  setContent("notices", ...notices.filter(Boolean).map((text) => createElement("p", {}, text)));
  document.querySelector("main").classList.toggle("stale", isStale);
}

function listNotices(state) {
  const newestRefusal = state.refusals.find((row) => row.round === state.history.at(-1)?.round && !row.subject);
  return [
    !state.current && `${state.served_by} cannot reach a national leader, so this page may be out of date.`,
    state.finish_cause && `Training has finished: ${state.finish_cause}.`,
    state.pause_cause && `Training is paused: ${state.pause_cause}.`,
    newestRefusal && `Round ${newestRefusal.round} was refused: ${newestRefusal.detail}.`,
    describeCertificates(state.certificate_warnings),
    countNotFailed(state.key_holders) < state.key_threshold && `Fewer than ${state.key_threshold} key holders answer, so no round can be saved.`,
    state.barred_sites.length > 0 && `Barred until an operator readmits them: ${state.barred_sites.join(", ")}.`,
  ];
}

function renderSummary(state) {
  const { round, budget } = state;
  document.title = `Nareva: ${state.federation}`;
  setContent("federation", state.federation);
  setContent("source", `${formatCount(state.site_count, "site")} in ${formatCount(state.regions.length, "region")} · served by ${state.served_by}`);
  setContent("round", round.number);
  const roundNotes = [
    round.refused ? "Refused" : PHASE_NAMES[round.phase],
    "elapsed_s" in round && `open for ${Math.round(round.elapsed_s)} s`,
    round.floor && `needs ${round.floor} sites`,
  ];
  setContent("round-note", roundNotes.filter(Boolean).join(" · "));
  const saved = state.history.findLast((entry) => entry.version > 0 && entry.version === state.latest_version);
  const score = state.auc.find((entry) => entry.version === state.latest_version);
  setContent("model", `Version ${state.latest_version}`);
  setContent("model-note", [saved && formatCount(saved.site_count, "site"), score && `AUC ${score.auc.toFixed(3)}`].filter(Boolean).join(" · "));
  // A displayed spend is rounded up, so that it is never too low.
  const epsilonSpent = Math.ceil(budget.epsilon_spent * 100) / 100;
  setContent("budget", formatCount(budget.remaining_releases, "round"));
  setContent("budget-note", `of ${budget.planned_releases.toLocaleString("en")} · highest spend ε ${epsilonSpent} of ${budget.epsilon_cap}`);
  setContent("national", ...createNodeSymbols(state.national));
  setContent("holders-title", `Key holders: ${countReachable(state.key_holders)} up, ${state.key_threshold} needed`);
  setContent("holders", ...createNodeSymbols(state.key_holders));
}

function renderPlots(state) {
  const listPoints = (key, unit) =>
    state.history.map((entry) => ({
      x: entry.round,
      y: entry[key],
      refused: entry.version === 0,
      label: `Round ${entry.round}${entry.version === 0 ? " (refused)" : ""}: ${entry[key]} ${unit}`,
    }));
  const scores = state.auc.map(({ version, auc }) => ({ x: version, y: auc, label: `Version ${version}: ${auc.toFixed(4)}` }));
  setContent("time-plot", createPlot(listPoints("duration_s", "s"), { title: "Round time", xLabel: "round", yRange: [0], minStep: 0.1 }));
  setContent("sites-plot", createPlot(listPoints("site_count", "sites"), { title: "Sites included", xLabel: "round", yRange: [0, state.site_count], minStep: 1 }));
  setContent("auc-plot", createPlot(scores, { title: "AUC", xLabel: "version", yRange: [], minStep: 0.01 }));
  setContent("auc-note", state.validation_problem);
}

function renderTables(state) {
  const regions = state.regions.map((region) =>
    createRow(
      region.id,
      createElement("span", { className: `badge ${region.state.replace(" ", "-")}` }, region.state),
      region.checked_in,
      `${region.accepted} of ${region.site_count}`,
      createElement("progress", { max: Math.max(1, region.site_count), value: region.accepted, ariaLabel: "Accepted sites" }),
      createNodeSymbols(region.replicas),
    ),
  );
  setContent("regions", ...regions);
  const refusals = state.refusals.map((row) =>
    createRow(row.round, row.subject || "the whole round", createElement("td", { className: "reason", title: `Reported by ${row.group}` }, createElement("b", {}, row.reason), " ", row.detail)),
  );
  setContent("refusals", ...(refusals.length > 0 ? refusals : [createRow(createElement("td", { colSpan: 3, className: "note" }, "None in recent rounds"))]));
}

async function refreshPage() {
  try {
    // A request fails if its URL inherits a user name from the page's address; the origin has none.
    const url = new URL("dashboard/state.json", location.origin + location.pathname);
    const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(`status ${response.status}`);
    const state = await response.json();
    renderNotices(listNotices(state), !state.current);
    renderSummary(state);
    renderPlots(state);
    renderTables(state);
  } catch (error) {
    renderNotices([`This replica does not answer (${error.message}). Any other national replica serves the same page.`], true);
  }
}

for (;;) {
  await refreshPage();
  do {
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  } while (document.hidden);
}
