// The live page. It only reads, and puts every value of the cluster into the DOM as text.
"use strict";

const STATUS_PERIOD_S = 1;
const DIAGNOSIS_PERIOD_S = 3;
const CONFIG_PERIOD_S = 10;
const REQUEST_TIMEOUT_MS = 10000;
const STALE_AGE_MS = 4000; // Beyond the period of a query.
const HISTORY_S = 120;
const UTILISATION_WINDOW_S = 10;
const UNLABELLED_GROUP_SIZE = 40;
const DENSE_NODE_COUNT = 300;
const MAX_HISTOGRAM_BAR_COUNT = 8;
const MAX_NODE_RANGE_COUNT = 4;
const MAX_ENDED_FINDING_COUNT = 4;
const MAX_SHORT_ID_LENGTH = 8;
const CELLS_PER_ROW = 10; // As in page.css.
// Each state has a symbol as well as a colour.
const NODE_STATES = {
  up: { symbol: "", text: "up; the fill is its occupancy" },
  full: { symbol: "", text: "full" },
  down: { symbol: "×", text: "down" },
  degraded: { symbol: "!", text: "degraded or not ready" },
  draining: { symbol: "↓", text: "draining or drained" },
  excluded: { symbol: "–", text: "not in a run" },
  retired: { symbol: "R", text: "retired" },
  unknown: { symbol: "?", text: "unknown" },
};

// The latest `reply` of each query, its `time` on performance.now(), and the latest `error`.
const queries = { status: {}, diagnosis: {}, config: {} };
const samples = [];
const nodeDetails = new WeakMap();
let groupLabel = sessionStorage.getItem("group-label") ?? "rack";
let hoveredCell = null;
let acceptedToken = null;

const findElement = (selector) => document.querySelector(selector);

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function setTone(element, tone) {
  element.dataset.tone = tone;
  return element;
}

// Changes only the nodes that differ, so that selected text stays selected.
function updateChildren(parent, children) {
  const oldChildren = [...parent.childNodes];
  children.forEach((child, index) => {
    const oldChild = oldChildren[index];
    if (oldChild === undefined) parent.append(child);
    else if (oldChild.cloneNode().isEqualNode(child.cloneNode())) updateChildren(oldChild, [...child.childNodes]);
    else oldChild.replaceWith(child);
  });
  for (const oldChild of oldChildren.slice(children.length)) oldChild.remove();
}

function formatNumber(value) {
  return value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });
}

function formatBytes(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${formatNumber(bytes / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

const formatSeconds = (seconds) => (seconds < 1 ? `${formatNumber(seconds * 1000)} ms` : `${seconds} s`);
const formatName = (name) => name.replaceAll("_", " ");
const formatLabels = (labels) => Object.entries(labels).map((pair) => pair.join("=")).join(", ");

// Consecutive numbers form a range, as on the command line: proc-[0440-0479].
function formatNodes(names) {
  const ranges = [];
  for (const name of names) {
    const [, prefix, digits] = name.match(/^(.*?)(\d*)$/s);
    const range = ranges.at(-1);
    if (range?.prefix === prefix && parseInt(digits) === parseInt(range.last) + 1) range.last = digits;
    else ranges.push({ prefix, first: digits, last: digits });
  }
  const texts = ranges.map(({ prefix, first, last }) => prefix + (first === last ? first : `[${first}-${last}]`));
  const text = texts.slice(0, MAX_NODE_RANGE_COUNT).join(", ") + (texts.length > MAX_NODE_RANGE_COUNT ? ", …" : "");
  return names.length > 2 ? `${formatNumber(names.length)} nodes: ${text}` : text;
}

// The active runs, or else the latest one.
function listRuns(status) {
  if (status.runs.length > 0) return status.runs;
  return status.run.run_id === 0 ? [] : [{ ...status.run, frames: status.frames }];
}

const isActive = (run) => run.state !== "stopped";
// A number cannot hold every id.
const getRunId = (object) => object.run_id_exact ?? String(object.run_id);
const isOutdated = (reply) => reply.answer.quality === "outdated";
const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);
const countUnreconstructed = (frames) => frames.failed + frames.lost;
const listDropNodes = (status) => [...new Set(status.active_drops.flatMap((drop) => drop.nodes))];

function formatUnreconstructed(runs) {
  const counts = ["failed", "lost"].map((key) => [key, sumValues(runs.map((run) => run.frames[key]))]);
  return counts.filter(([, count]) => count > 0).map(([key, count]) => `${formatNumber(count)} ${key}`).join(", ");
}

// Samples and tiles.

// The latest sample with counters that is `minAgeS` older than `time`. After a gap in the samples,
// the time of a counter's change is unknown.
function findEarlierSample(time, minAgeS) {
  const sample = samples.findLast((sample) => sample.framesByRun && sample.time < time && sample.time <= time - minAgeS);
  return sample && time - sample.time <= STALE_AGE_MS / 1000 ? sample : null;
}

// A run that appears as stopped has had its frames at an unknown time.
function countNewFrames(previous, run, getCount) {
  const previousFrames = previous.framesByRun.get(getRunId(run));
  if (previousFrames === undefined) return isActive(run) ? getCount(run.frames) : 0;
  return Math.max(0, getCount(run.frames) - getCount(previousFrames));
}

// Null if it is not known yet. The leader's rate is the sum of all runs.
function hasFrames(status, run) {
  if (!status.rates) return null;
  if (status.rates.save_rate_hz === 0) return false;
  const previous = findEarlierSample(status.answer.unix_time_us / 1e6, STATUS_PERIOD_S);
  if (previous) return countNewFrames(previous, run, (frames) => frames.saved) > 0;
  return listRuns(status).filter(isActive).length === 1 ? true : null;
}

function addSample(status) {
  const time = status.answer.unix_time_us / 1e6;
  if (time === samples.at(-1)?.time) return;
  // Only a leader has rates, and the counters of another replica may be old.
  const rates = status.rates;
  const runs = listRuns(status);
  const previous = rates && findEarlierSample(time, 0);
  const countNew = (getCount) => sumValues(runs.map((run) => countNewFrames(previous, run, getCount)));
  // The frames of an outage of the schedulers all count in the second after it.
  const followsOutage = status.active_drops.some((drop) => drop.reason === "scheduler_unavailable" && !drop.attribution);
  samples.push({
    time,
    framesByRun: rates && new Map(runs.map((run) => [getRunId(run), run.frames])),
    saved: rates?.save_rate_hz,
    dropped: previous && countNew((frames) => frames.dropped) / (time - previous.time),
    unreconstructed: previous && countNew(countUnreconstructed),
    latency: rates?.max_frame_age_ms,
    instantUtilisation: followsOutage ? null : rates?.utilisation,
  });
  // The median, since the second in which a backlog is decided exceeds the capacity without an overload.
  const recent = samples.filter((sample) => sample.time > time - UTILISATION_WINDOW_S && sample.instantUtilisation != null);
  const values = recent.map((sample) => sample.instantUtilisation).sort((left, right) => left - right);
  if (samples.at(-1).instantUtilisation != null) samples.at(-1).utilisation = 100 * values[(values.length - 1) >> 1];
  while (samples[0].time < time - HISTORY_S || samples[0].time > time) samples.shift();
}

// An unknown value, or a pause of the samples, interrupts the line.
function drawHistory(tile, key, minScale) {
  const scale = 1.1 * Math.max(minScale, ...samples.map((sample) => sample[key] ?? 0));
  const segments = [[]];
  samples.forEach((sample, index) => {
    if (sample[key] == null || sample.time - samples[index - 1]?.time > STALE_AGE_MS / 1000) segments.push([]);
    const x = 120 * (1 - (samples.at(-1).time - sample.time) / HISTORY_S);
    if (sample[key] != null) segments.at(-1).push([x, 39 - (38 * sample[key]) / scale]);
  });
  const lines = segments.filter((points) => points.length > 1);
  tile.querySelector(".line").setAttribute("d", lines.map((points) => `M${points.join("L")}`).join(""));
  const areas = lines.map((points) => `M${points.join("L")}V40H${points[0][0]}Z`);
  tile.querySelector(".area").setAttribute("d", areas.join(""));
}

function renderMetric(key, { unit, note, tone = "normal", minScale = 1 }) {
  const tile = setTone(findElement(`#${key}`), tone);
  const value = samples.at(-1)[key];
  tile.querySelector(".value").textContent = value == null ? "–" : formatNumber(value);
  tile.querySelector(".unit").textContent = unit;
  tile.querySelector(".note").textContent = note;
  drawHistory(tile, key, minScale);
}

const isDropping = (status) => status.active_drops.length > 0 || samples.at(-1).dropped > 0;

function renderMetrics(status) {
  const { rates, receivers } = status;
  const { latency, utilisation } = samples.at(-1);
  const deadlineMs = rates && rates.max_frame_age_ms + rates.deadline_margin_ms;
  const reasons = [...new Set(status.active_drops.map((drop) => formatName(drop.reason)))];
  const capacityHz = receivers.measured_capacity_hz;
  renderMetric("saved", {
    unit: "frames/s",
    note: rates ? `${formatNumber(rates.release_rate_hz)} frames/s reconstructed` : "no leader answers",
  });
  renderMetric("dropped", {
    unit: "frames/s",
    note: reasons.join(", ") || (rates ? "no active cause" : "no leader answers"),
    tone: isDropping(status) ? "alarm" : "idle",
  });
  renderMetric("latency", {
    unit: "ms",
    note: rates ? `deadline ${formatNumber(deadlineMs)} ms` : "no leader answers",
    tone: latency > deadlineMs / 2 ? "warning" : "normal",
    minScale: 10,
  });
  renderMetric("utilisation", {
    unit: "%",
    note: !rates ? "no leader answers" : capacityHz == null ? "not measured yet" : `of ${formatNumber(capacityHz)} frames/s, measured`,
    tone: utilisation >= 100 ? "alarm" : utilisation > 95 ? "warning" : "normal",
    minScale: 100,
  });
}

function createStateRow(name, state, tone) {
  return setTone(createElement("div", "row", name, createElement("span", "state", state)), tone);
}

function createRunRow(status, run) {
  const name = createElement("b", getRunId(run).length > MAX_SHORT_ID_LENGTH ? "long" : "", `Run ${getRunId(run)}`);
  const unreconstructed = formatUnreconstructed([run]);
  const hasRunFrames = isActive(run) ? hasFrames(status, run) : null;
  const notes = [
    `${formatNumber(run.frames.saved)} saved`,
    `${formatNumber(run.frames.dropped)} dropped`,
    unreconstructed,
    hasRunFrames === false && "no frames now",
    !status.rates && "may be old",
  ];
  const tone = unreconstructed || hasRunFrames === false ? "warning" : hasRunFrames ? "good" : "idle";
  return createElement("div", "run",
    createStateRow(name, isOutdated(status) ? "unknown" : run.state, tone),
    createElement("p", "note", notes.filter(Boolean).join(" · ")));
}

function renderRuns(status) {
  const rows = listRuns(status).map((run) => createRunRow(status, run));
  updateChildren(findElement("#runs .rows"), rows.length > 0 ? rows : [new Text(isOutdated(status) ? "Unknown" : "None")]);
}

function renderSchedulers(status) {
  const tones = { leader: "good", follower: "idle", recovering: "warning", unreachable: "alarm" };
  const toleratedCount = status.tolerated_failure_count;
  const note = `term ${status.term} · tolerates ${toleratedCount} more ${toleratedCount === 1 ? "failure" : "failures"}`;
  findElement("#schedulers .rows").replaceChildren(
    ...status.replicas.map((replica) => createStateRow(replica.name, replica.role, tones[replica.role])),
    createElement("p", "note", status.has_majority ? note : "no majority"));
}

// The maps.

function describeSenders(status) {
  const limits = new Map(queries.config.reply?.senders.map((sender) => [sender.name, sender]));
  const summary = status.senders;
  const dropNodes = new Set(listDropNodes(status));
  // A replica that has no state lists no senders.
  const hasNodes = status.sender_nodes.length > 0;
  const nodes = hasNodes ? status.sender_nodes : [...limits.keys()].map((name) => ({ name, labels: {}, is_up: null }));
  return nodes.map((node) => {
    if (node.is_up === null) return { ...node, state: "unknown", occupancy: 0, details: [] };
    const limit = limits.get(node.name);
    const isListed = (names) => names.includes(node.name);
    const conditions = [
      node.condition && formatName(node.condition),
      dropNodes.has(node.name) && "causes drops",
      isListed(summary.unreachable_nodes) && "no receiver reaches it",
      isListed(summary.discarding_nodes) && "discards pieces",
      isListed(summary.auto_excluded_nodes) && "excluded automatically",
    ].filter(Boolean);
    let state = "up";
    if (isListed(summary.excluded_nodes)) state = "excluded";
    if (conditions.length > 0) state = "degraded";
    if (!node.is_up) state = "down";
    // Above 1, the pieces overlap, as the emulator's do, and their bytes do not measure the buffer.
    const byteFraction = node.held_bytes / limit?.buffer_bytes;
    const occupancy = limit ? Math.max(byteFraction > 1 ? 0 : byteFraction, node.held_piece_count / limit.max_piece_count) : 0;
    const details = [...conditions, `holds ${formatNumber(node.held_piece_count)} pieces, ${formatBytes(node.held_bytes)}`];
    return { ...node, state, occupancy, details };
  });
}

function describeReceivers(status) {
  const excludedNames = new Set(status.receivers.excluded_nodes);
  const dropNodes = new Set(listDropNodes(status));
  return status.receiver_nodes.map((node) => {
    if (isOutdated(status)) return { ...node, state: "unknown", occupancy: 0, details: [] };
    const usedCount = node.building_count + node.saved_count;
    const usableCount = usedCount + node.free_slot_count; // A buffer can fill before its slots do.
    let state = node.free_slot_count === 0 ? "full" : "up";
    if (!node.is_ready) state = excludedNames.has(node.name) ? "excluded" : "degraded";
    if (node.is_draining) state = "draining";
    if (node.condition || dropNodes.has(node.name)) state = "degraded";
    if (!node.is_up) state = node.is_draining && usedCount === 0 ? "draining" : "down";
    if (node.is_retired) state = "retired";
    const measuredHz = node.measured_capacity_hz?.toPrecision(3) ?? "not";
    const details = [
      node.condition && formatName(node.condition),
      dropNodes.has(node.name) && "causes drops",
      node.run_id && `${node.is_moving ? "moves to" : "in"} run ${getRunId(node)}`,
      node.is_draining && (usedCount === 0 ? "drained" : "draining"),
      `${usedCount} of ${usableCount} slots, ${node.building_count} building`,
      `frames/s: ${node.capacity_hz.toPrecision(3)} declared, ${measuredHz} measured`,
    ].filter(Boolean);
    return { ...node, state, occupancy: usedCount / Math.max(1, usableCount), details };
  });
}

// Nodes without the label form groups of consecutive names.
function groupNodes(nodes) {
  const labelled = new Map();
  const unlabelled = [];
  for (const node of nodes) {
    if (Object.hasOwn(node.labels, groupLabel)) {
      const name = node.labels[groupLabel];
      if (!labelled.has(name)) labelled.set(name, []);
      labelled.get(name).push(node);
    } else {
      if (unlabelled.length === 0 || unlabelled.at(-1)[1].length === UNLABELLED_GROUP_SIZE) unlabelled.push([`${node.name} …`, []]);
      unlabelled.at(-1)[1].push(node);
    }
  }
  return [...[...labelled].sort(([left], [right]) => left.localeCompare(right, "en", { numeric: true })), ...unlabelled];
}

function updateCell(cell, state) {
  if (cell.dataset.state === state) return cell;
  cell.dataset.state = state;
  cell.textContent = NODE_STATES[state].symbol;
  return cell;
}

// The cells stay while the layout does, so that the pointer keeps its node.
function renderMap(section, nodes, isOldStatus) {
  const groups = groupNodes(nodes);
  const map = section.querySelector(".map");
  const layout = JSON.stringify(groups.map(([name, members]) => [name, members.length]));
  if (map.layout !== layout) {
    map.layout = layout;
    map.replaceChildren(...groups.map(([name, members]) =>
      createElement("div", "group", createElement("h3", "", name),
        createElement("div", "cells", ...members.map(() => createElement("div", "node"))))));
    // The Tab key stops once in a map, and the arrow keys move within it.
    map.querySelectorAll(".node").forEach((cell, index) => {
      cell.tabIndex = index === 0 ? 0 : -1;
      cell.setAttribute("role", "img");
    });
  }
  const cells = map.querySelectorAll(".node");
  groups.flatMap(([, members]) => members).forEach((node, index) => {
    const cell = updateCell(cells[index], node.state);
    cell.dataset.name = node.name;
    cell.setAttribute("aria-label", `${node.name}: ${node.state}`);
    cell.style.setProperty("--occupancy", `${Math.ceil(100 * node.occupancy)}%`);
    nodeDetails.set(cell, [`${node.name}: ${node.state}`, formatLabels(node.labels), ...node.details]);
  });
  const countNodes = (...states) => nodes.filter((node) => states.includes(node.state)).length;
  const parts = Object.keys(NODE_STATES).slice(1).filter((state) => countNodes(state) > 0);
  const counts = [
    `${formatNumber(countNodes("up", "full"))} of ${formatNumber(nodes.length)} in service`,
    ...parts.map((state) => `${formatNumber(countNodes(state))} ${state}`),
  ];
  const isUnknown = nodes.length > 0 ? countNodes("unknown") === nodes.length : isOldStatus;
  section.querySelector(".summary").textContent = isUnknown ? "unknown" : counts.join(" · ");
}

function moveFocus(event) {
  const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -CELLS_PER_ROW, ArrowDown: CELLS_PER_ROW }[event.key];
  if (step === undefined || !nodeDetails.has(event.target)) return;
  event.preventDefault();
  const cells = [...event.target.closest(".map").querySelectorAll(".node")];
  const cell = cells[Math.max(0, Math.min(cells.length - 1, cells.indexOf(event.target) + step))];
  event.target.tabIndex = -1;
  cell.tabIndex = 0;
  cell.focus();
}

function renderMaps(status) {
  const nodes = [...status.sender_nodes, ...status.receiver_nodes];
  const keys = [...new Set(["rack", groupLabel, ...nodes.flatMap((node) => Object.keys(node.labels))])].sort();
  const select = findElement("#group-label");
  if (String([...select.options].map((option) => option.value)) !== String(keys)) {
    select.replaceChildren(...keys.map((key) => new Option(key, key, false, key === groupLabel)));
  }
  findElement("#maps").classList.toggle("dense", nodes.length > DENSE_NODE_COUNT);
  renderMap(findElement("#senders"), describeSenders(status), isOutdated(status));
  renderMap(findElement("#receivers"), describeReceivers(status), isOutdated(status));
  renderTooltip();
}

function renderTooltip() {
  const tooltip = findElement("#tooltip");
  tooltip.hidden = !hoveredCell?.isConnected;
  if (tooltip.hidden) return;
  tooltip.textContent = nodeDetails.get(hoveredCell).filter(Boolean).join("\n");
  const bounds = hoveredCell.getBoundingClientRect();
  const fitsBelow = bounds.bottom + tooltip.offsetHeight + 8 < innerHeight;
  tooltip.style.left = `${Math.max(0, Math.min(bounds.left, innerWidth - 340))}px`;
  tooltip.style.top = `${fitsBelow ? bounds.bottom + 6 : bounds.top - tooltip.offsetHeight - 6}px`;
}

// Findings and histograms.

function createFinding(finding) {
  const labels = formatLabels(finding.labels);
  const nodes = formatNodes(finding.nodes) + (labels ? ` (${labels})` : "") + (finding.peers.length > 0 ? `, with ${formatNodes(finding.peers)}` : "");
  const formatTime = (time) => time.slice(11, 19);
  const period = finding.is_active ? `since ${formatTime(finding.start_time)}` : `${formatTime(finding.start_time)} to ${formatTime(finding.end_time)}`;
  const unreconstructed = finding.unreconstructed_count > 0 ? ` · ${formatNumber(finding.unreconstructed_count)} failed or lost` : "";
  const element = createElement("div", "finding",
    createElement("b", "", formatName(finding.cause.startsWith(finding.category) ? finding.cause : `${finding.category}: ${finding.cause}`)),
    createElement("p", "", nodes),
    createElement("p", "note", `${period} · ${formatNumber(finding.drop_count)} dropped · ${formatNumber(finding.retry_count)} retried${unreconstructed}`));
  if (!finding.is_active) return setTone(element, unreconstructed ? "alarm" : "idle");
  element.append(createElement("p", "note", finding.explanation));
  return setTone(element, finding.drop_count + finding.unreconstructed_count > 0 ? "alarm" : "warning");
}

function renderFindings(diagnosis) {
  const active = diagnosis.findings.filter((finding) => finding.is_active);
  const ended = diagnosis.findings.filter((finding) => !finding.is_active);
  const getRank = (finding) => Math.sign(finding.unreconstructed_count);
  ended.sort((left, right) => getRank(right) - getRank(left) || right.end_time.localeCompare(left.end_time));
  updateChildren(findElement("#findings .rows"), [...active, ...ended.slice(0, MAX_ENDED_FINDING_COUNT)].map(createFinding));
}

// It shows the buckets around those that have frames, and merges neighbours to fit.
function renderHistogram(section, histogram, formatBound, replicaName) {
  const counts = histogram.counts;
  section.querySelector(".note").textContent = `since ${replicaName} started`;
  section.hidden = !counts.some(Boolean);
  if (section.hidden) return;
  const firstIndex = Math.max(0, counts.findIndex(Boolean) - 1);
  const endIndex = Math.min(counts.length, counts.findLastIndex(Boolean) + 2);
  const step = Math.ceil((endIndex - firstIndex) / MAX_HISTOGRAM_BAR_COUNT);
  const buckets = [];
  for (let index = firstIndex; index < endIndex; index += step) {
    const count = counts.slice(index, index + step).reduce((sum, value) => sum + value);
    const bound = histogram.upper_bounds[index + step - 1];
    buckets.push({ count, text: bound === undefined ? "more" : formatBound(bound) });
  }
  const maxCount = Math.max(...buckets.map((bucket) => bucket.count));
  section.querySelector(".bars").replaceChildren(...buckets.map(({ count, text }) => {
    const column = createElement("div", "");
    column.style.height = `${count === 0 ? 0 : 1 + (44 * count) / maxCount}px`;
    const countText = count === 0 ? "" : count.toLocaleString("en", { notation: "compact" });
    return createElement("div", "bar", createElement("span", "", countText), column, createElement("span", "", text));
  }));
}

// The state of the whole page.

const getAgeMs = (query) => performance.now() - (query.time ?? 0);
const isStale = (query, periodS) => !query.reply || getAgeMs(query) > 1000 * periodS + STALE_AGE_MS;

function describeActivity(status) {
  const runs = listRuns(status).filter(isActive);
  if (runs.length === 0) return ["No run", "idle"];
  const idleIds = runs.filter((run) => hasFrames(status, run) === false).map(getRunId);
  if (idleIds.length === runs.length) return ["Running, without frames", "warning"];
  if (idleIds.length > 0) return [`No frames in ${idleIds.length === 1 ? "run" : "runs"} ${idleIds.join(", ")}`, "warning"];
  return runs.every((run) => hasFrames(status, run)) ? ["Taking data", "good"] : ["Running", "idle"];
}

// The runs count their own frames, and the diagnosis those of any run in its period.
function describeUnreconstructed(status, diagnosis) {
  const runText = formatUnreconstructed(listRuns(status));
  const recentCount = sumValues(diagnosis?.cost_by_cause.map((cost) => cost.unreconstructed_count) ?? []);
  const isRecent = recentCount > 0 || samples.some((sample) => sample.unreconstructed > 0);
  if (!runText && recentCount === 0) return null;
  return [runText || `${formatNumber(recentCount)} failed or lost`, isRecent ? "alarm" : "warning"];
}

function describeFindings(diagnosis) {
  if (diagnosis === null) return ["findings unknown", "warning"];
  const count = diagnosis.active_finding_count;
  if (count > 0) return [`${count} active ${count === 1 ? "finding" : "findings"}`, "warning"];
  return diagnosis.answer.quality === "complete" ? null : [`findings ${diagnosis.answer.quality}`, "warning"];
}

// `diagnosis` is null if it is stale.
function getVerdict(status, diagnosis) {
  if (status.is_rejected) return ["The schedulers reject this server's key or cluster file", "alarm"];
  if (!status.has_majority) return ["No scheduler majority", "alarm"];
  if (!status.rates) return ["The leader does not answer", "warning"];
  const unreconstructed = describeUnreconstructed(status, diagnosis);
  const dropText = ["Dropping frames", formatNodes(listDropNodes(status))].filter(Boolean).join(": ");
  const overload = samples.at(-1).utilisation >= 100 && ["farm overloaded", "warning"];
  const candidates = isDropping(status) ? [[dropText, "alarm"], unreconstructed] : [describeActivity(status), unreconstructed, overload, describeFindings(diagnosis)];
  const parts = candidates.filter(Boolean);
  const tone = ["alarm", "warning", "good", "idle"].find((tone) => parts.some((part) => part[1] === tone));
  return [parts.map(([text]) => text).join(" · "), tone];
}

function summarizeFindings(diagnosis) {
  const counts = `${diagnosis.active_finding_count || "none"} active · ${diagnosis.finding_count} in 10 minutes`;
  return [counts, ...diagnosis.answer.warnings, diagnosis.is_truncated && "only the newest records"].filter(Boolean).join(" · ");
}

function renderVerdict() {
  const { status, diagnosis } = queries;
  const isStatusStale = isStale(status, STATUS_PERIOD_S);
  const isDiagnosisStale = isStale(diagnosis, DIAGNOSIS_PERIOD_S);
  const [text, tone] = isStatusStale
    ? [status.reply ? "Stale data" : "Not connected", "idle"]
    : getVerdict(status.reply, isDiagnosisStale ? null : diagnosis.reply);
  const verdict = setTone(findElement("#verdict"), tone);
  if (verdict.textContent !== text) verdict.textContent = text;
  document.title = `${text} · tfb`;
  document.body.classList.toggle("stale", isStatusStale);
  const banner = findElement("#stale");
  banner.hidden = !isStatusStale || !(status.reply || status.error);
  banner.textContent = (status.reply ? `This data is ${Math.floor(getAgeMs(status) / 1000)} s old: ` : "") + (status.error ?? "tfb api does not answer");
  findElement("#findings").classList.toggle("stale", isDiagnosisStale);
  findElement("#findings .summary").textContent = isDiagnosisStale
    ? `unknown: ${diagnosis.error ?? "no answer"}`
    : summarizeFindings(diagnosis.reply);
}

function renderStatus(status) {
  addSample(status);
  findElement("#clock").textContent = `${new Date(status.answer.unix_time_us / 1000).toISOString().slice(0, 19).replace("T", " ")} UTC`;
  renderRuns(status);
  renderMetrics(status);
  renderSchedulers(status);
  renderMaps(status);
  renderHistogram(findElement("#latency-histogram"), status.histograms.latency_s, formatSeconds, status.answered_by);
  renderHistogram(findElement("#size-histogram"), status.histograms.size_bytes, formatBytes, status.answered_by);
}

// With max-age, all viewers share one execution of the query per period.
async function fetchReply(path, maxAgeS) {
  const headers = { "Cache-Control": `max-age=${maxAgeS}` };
  const token = sessionStorage.getItem("token");
  if (token) headers.Authorization = `Bearer ${token}`;
  const response = await fetch(`api/v1/${path}`, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }).catch(() => null);
  if (response?.ok) acceptedToken = token;
  // A token that has never been accepted can be the cause of any failure.
  findElement("#login").hidden = response?.status !== 401 && (!token || token === acceptedToken);
  if (response === null) throw new Error("tfb api does not answer");
  if (response.status === 401) throw new Error(token ? "the token is wrong" : "a token is needed");
  if (response.status === 431 && token) throw new Error("the token is too long");
  const reply = await response.json().catch(() => ({ error: `HTTP status ${response.status}` }));
  if (reply.error) throw new Error(reply.error);
  return reply;
}

async function pollQuery(query, path, periodS, render) {
  for (;;) {
    const startTime = performance.now();
    try {
      const reply = await fetchReply(path, periodS);
      render(reply);
      Object.assign(query, { reply, time: startTime, error: null });
    } catch (error) {
      query.error = error.message;
    }
    renderVerdict();
    const delayMs = 1000 * (query.error ? STATUS_PERIOD_S : periodS) - (performance.now() - startTime);
    await new Promise((resolve) => setTimeout(resolve, delayMs + 50));
  }
}

for (const tile of document.querySelectorAll(".metric")) tile.append(findElement("#metric").content.cloneNode(true));
findElement("#legend").append(...Object.entries(NODE_STATES).map(([state, { text }]) =>
  createElement("div", "", updateCell(createElement("div", "node"), state), text)));
findElement("#login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", encodeURIComponent(findElement("#token").value.trim()));
});
findElement("#group-label").addEventListener("change", (event) => {
  groupLabel = event.target.value;
  sessionStorage.setItem("group-label", groupLabel);
  renderMaps(queries.status.reply);
});
for (const type of ["pointerover", "focusin", "focusout"]) {
  document.addEventListener(type, (event) => {
    hoveredCell = type !== "focusout" && nodeDetails.has(event.target) ? event.target : null;
    renderTooltip();
  });
}
document.addEventListener("keydown", moveFocus);
setInterval(renderVerdict, 500);
pollQuery(queries.config, "config", CONFIG_PERIOD_S, (config) => (findElement("#cluster").textContent = config.cluster_id));
pollQuery(queries.status, "status?nodes=true", STATUS_PERIOD_S, renderStatus);
pollQuery(queries.diagnosis, "diagnose?limit=100", DIAGNOSIS_PERIOD_S, renderFindings);
