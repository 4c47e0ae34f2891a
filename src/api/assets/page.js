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
let groupLabel = "rack";
let hoveredCell = null;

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

// Samples and tiles.

// A run that appears as stopped has had its drops at an unknown time.
function computeDropRate(previous, time, runs) {
  if (previous === undefined || time <= previous.time) return null;
  let count = 0;
  for (const run of runs) {
    const previousCount = previous.dropCounts.get(run.run_id) ?? (isActive(run) ? 0 : run.frames.dropped);
    count += Math.max(0, run.frames.dropped - previousCount);
  }
  return count / (time - previous.time);
}

function addSample(status) {
  const time = status.answer.unix_time_us / 1e6;
  if (time === samples.at(-1)?.time) return;
  // Only a leader has rates, and the counters of another replica may be old.
  const rates = status.rates;
  const dropCounts = new Map(listRuns(status).map((run) => [run.run_id, run.frames.dropped]));
  samples.push({
    time,
    dropCounts: rates && dropCounts,
    saved: rates?.save_rate_hz,
    dropped: rates && computeDropRate(samples.findLast((sample) => sample.dropCounts), time, listRuns(status)),
    latency: rates?.max_frame_age_ms,
    instantUtilisation: rates?.utilisation,
  });
  // The second in which a backlog is saved exceeds the capacity, which is no overload.
  const recent = samples.filter((sample) => sample.time > time - UTILISATION_WINDOW_S && sample.instantUtilisation != null);
  if (rates?.utilisation != null) {
    samples.at(-1).utilisation = (100 * recent.reduce((sum, sample) => sum + sample.instantUtilisation, 0)) / recent.length;
  }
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
    note: reasons.join(", ") || "no active cause",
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
    note: capacityHz == null ? "not measured yet" : `of ${formatNumber(capacityHz)} frames/s, measured`,
    tone: utilisation >= 100 ? "alarm" : utilisation > 95 ? "warning" : "normal",
    minScale: 100,
  });
}

function createStateRow(name, state, tone) {
  return setTone(createElement("div", "row", name, createElement("span", "state", state)), tone);
}

function renderRuns(status) {
  const rows = listRuns(status).map((run) => {
    const counts = `${formatNumber(run.frames.saved)} saved · ${formatNumber(run.frames.dropped)} dropped`;
    return createElement("div", "run",
      createStateRow(createElement("b", "", `Run ${run.run_id}`), run.state, isActive(run) ? "good" : "idle"),
      createElement("p", "note", counts));
  });
  findElement("#runs .rows").replaceChildren(...(rows.length > 0 ? rows : ["None"]));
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
  return status.sender_nodes.map((node) => {
    const limit = limits.get(node.name);
    const isListed = (names) => names.includes(node.name);
    const conditions = [
      node.condition && formatName(node.condition),
      isListed(summary.unreachable_nodes) && "no receiver reaches it",
      isListed(summary.discarding_nodes) && "discards pieces",
      isListed(summary.auto_excluded_nodes) && "excluded automatically",
    ].filter(Boolean);
    let state = "up";
    if (isListed(summary.excluded_nodes)) state = "excluded";
    if (conditions.length > 0) state = "degraded";
    if (!node.is_up) state = node.is_up === null ? "unknown" : "down";
    // Above 1, the pieces overlap, as the emulator's do, and their bytes do not measure the buffer.
    const byteFraction = node.held_bytes / limit?.buffer_bytes;
    const occupancy = limit ? Math.max(byteFraction > 1 ? 0 : byteFraction, node.held_piece_count / limit.max_piece_count) : 0;
    const details = [...conditions, `holds ${formatNumber(node.held_piece_count)} pieces, ${formatBytes(node.held_bytes)}`];
    return { ...node, state, occupancy, details };
  });
}

function describeReceivers(status) {
  const excludedNames = new Set(status.receivers.excluded_nodes);
  return status.receiver_nodes.map((node) => {
    const usedCount = node.building_count + node.saved_count;
    const usableCount = usedCount + node.free_slot_count; // A buffer can fill before its slots do.
    let state = node.free_slot_count === 0 ? "full" : "up";
    if (!node.is_ready) state = excludedNames.has(node.name) ? "excluded" : "degraded";
    if (node.is_draining) state = "draining";
    if (node.condition) state = "degraded";
    if (!node.is_up) state = node.is_draining && usedCount === 0 ? "draining" : "down";
    if (node.is_retired) state = "retired";
    if (!status.has_majority) state = "unknown";
    const measuredHz = node.measured_capacity_hz?.toPrecision(3) ?? "not";
    const details = [
      node.condition && formatName(node.condition),
      node.run_id && `${node.is_moving ? "moves to" : "in"} run ${node.run_id}`,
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
function renderMap(section, nodes) {
  const groups = groupNodes(nodes);
  const map = section.querySelector(".map");
  const layout = JSON.stringify(groups.map(([name, members]) => [name, members.length]));
  if (map.layout !== layout) {
    map.layout = layout;
    map.replaceChildren(...groups.map(([name, members]) =>
      createElement("div", "group", createElement("h3", "", name),
        createElement("div", "cells", ...members.map(() => createElement("div", "node"))))));
  }
  const cells = map.querySelectorAll(".node");
  groups.flatMap(([, members]) => members).forEach((node, index) => {
    const cell = updateCell(cells[index], node.state);
    cell.dataset.name = node.name;
    cell.style.setProperty("--occupancy", `${Math.ceil(100 * node.occupancy)}%`);
    nodeDetails.set(cell, [`${node.name}: ${node.state}`, formatLabels(node.labels), ...node.details]);
  });
  const countNodes = (...states) => nodes.filter((node) => states.includes(node.state)).length;
  const parts = Object.keys(NODE_STATES).slice(1).filter((state) => countNodes(state) > 0);
  section.querySelector(".summary").textContent = [
    `${formatNumber(countNodes("up", "full"))} of ${formatNumber(nodes.length)} in service`,
    ...parts.map((state) => `${formatNumber(countNodes(state))} ${state}`),
  ].join(" · ");
}

function renderMaps(status) {
  const nodes = [...status.sender_nodes, ...status.receiver_nodes];
  const keys = [...new Set(["rack", groupLabel, ...nodes.flatMap((node) => Object.keys(node.labels))])].sort();
  const select = findElement("#group-label");
  if (String([...select.options].map((option) => option.value)) !== String(keys)) {
    select.replaceChildren(...keys.map((key) => new Option(key, key, false, key === groupLabel)));
  }
  findElement("#maps").classList.toggle("dense", nodes.length > DENSE_NODE_COUNT);
  renderMap(findElement("#senders"), describeSenders(status));
  renderMap(findElement("#receivers"), describeReceivers(status));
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
  const element = createElement("div", "finding",
    createElement("b", "", formatName(finding.cause.startsWith(finding.category) ? finding.cause : `${finding.category}: ${finding.cause}`)),
    createElement("p", "", nodes),
    createElement("p", "note", `${period} · ${formatNumber(finding.drop_count)} dropped · ${formatNumber(finding.retry_count)} retried`));
  if (!finding.is_active) return setTone(element, "idle");
  element.append(createElement("p", "note", finding.explanation));
  return setTone(element, finding.drop_count + finding.unreconstructed_count > 0 ? "alarm" : "warning");
}

function renderFindings(diagnosis) {
  const active = diagnosis.findings.filter((finding) => finding.is_active);
  const ended = diagnosis.findings.filter((finding) => !finding.is_active);
  ended.sort((left, right) => right.end_time.localeCompare(left.end_time));
  findElement("#findings .rows").replaceChildren(...[...active, ...ended.slice(0, MAX_ENDED_FINDING_COUNT)].map(createFinding));
}

// It shows the buckets around those that have frames, and merges neighbours to fit.
function renderHistogram(section, histogram, formatBound) {
  const counts = histogram.counts;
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

function getVerdict(status, activeFindingCount) {
  if (status.is_rejected) return ["The schedulers reject this server's key or cluster file", "alarm"];
  if (!status.has_majority) return ["No scheduler majority", "alarm"];
  if (!status.rates) return ["The leader does not answer", "warning"];
  if (isDropping(status)) return ["Dropping frames", "alarm"];
  const hasRun = listRuns(status).some(isActive);
  const hasFrames = hasRun && status.rates.save_rate_hz > 0;
  const activity = hasFrames ? "Taking data" : hasRun ? "Running, without frames" : "No run";
  if (activeFindingCount === null) return [`${activity} · findings unknown`, "warning"];
  if (activeFindingCount > 0) return [`${activity} · ${activeFindingCount} active ${activeFindingCount === 1 ? "finding" : "findings"}`, "warning"];
  return [activity, hasFrames ? "good" : hasRun ? "warning" : "idle"];
}

function renderVerdict() {
  const { status, diagnosis } = queries;
  const isStatusStale = isStale(status, STATUS_PERIOD_S);
  const isDiagnosisStale = isStale(diagnosis, DIAGNOSIS_PERIOD_S);
  const activeCount = isDiagnosisStale ? null : diagnosis.reply.active_finding_count;
  const [text, tone] = isStatusStale ? [status.reply ? "Stale data" : "Not connected", "idle"] : getVerdict(status.reply, activeCount);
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
    : `${activeCount || "none"} active · ${diagnosis.reply.finding_count} in 10 minutes`;
}

function renderStatus(status) {
  addSample(status);
  findElement("#clock").textContent = `${new Date(status.answer.unix_time_us / 1000).toISOString().slice(0, 19).replace("T", " ")} UTC`;
  renderRuns(status);
  renderMetrics(status);
  renderSchedulers(status);
  renderMaps(status);
  renderHistogram(findElement("#latency-histogram"), status.histograms.latency_s, formatSeconds);
  renderHistogram(findElement("#size-histogram"), status.histograms.size_bytes, formatBytes);
}

// With max-age, all viewers share one execution of the query per period.
async function fetchReply(path, maxAgeS) {
  const headers = { "Cache-Control": `max-age=${maxAgeS}` };
  const token = sessionStorage.getItem("token");
  if (token) headers.Authorization = `Bearer ${token}`;
  const response = await fetch(`api/v1/${path}`, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) })
    .catch(() => Promise.reject(new Error("tfb api does not answer")));
  findElement("#login").hidden = response.status !== 401;
  if (response.status === 401) throw new Error(token ? "the token is wrong" : "a token is needed");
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
  renderMaps(queries.status.reply);
});
document.addEventListener("pointerover", (event) => {
  hoveredCell = nodeDetails.has(event.target) ? event.target : null;
  renderTooltip();
});
setInterval(renderVerdict, 500);
pollQuery(queries.config, "config", CONFIG_PERIOD_S, (config) => (findElement("#cluster").textContent = config.cluster_id));
pollQuery(queries.status, "status?nodes=true", STATUS_PERIOD_S, renderStatus);
pollQuery(queries.diagnosis, "diagnose?limit=100", DIAGNOSIS_PERIOD_S, renderFindings);
