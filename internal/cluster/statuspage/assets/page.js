// Polls the server's state and renders it.

import { createBadge, createElement, createLegendEntry, createMeter, createTable, updateChildren } from "./elements.js";
import { formatByteRate, formatBytes, formatCount, formatQuantity, formatSeconds, formatTime } from "./format.js";
import { createLinearScale, createLogarithmicScale, drawPlot } from "./plot.js";

const pollMilliseconds = 2000;
const fetchTimeoutMilliseconds = 5000;
// With more nodes, a column of the balance chart has no room for its address.
const maxLabeledColumnCount = 7;

const healthStyles = {
  healthy: ["green", "Healthy", "Every replica is on a live node."],
  degraded: ["amber", "Degraded", "Every range has a leader and a majority."],
  unavailable: ["red", "Unavailable", "Some calls fail."],
};
const overloadedStyle = ["amber", "Overloaded", "Every replica is on a live node, and calls are slower."];
const severityTones = { critical: "red", error: "amber", warning: "gray" };
const problemBadges = {
  node_silent: ["amber", "no answer"],
  node_full: ["red", "full"],
  drive_stalled: ["red", "stalled drive"],
  marker_failed: ["red", "marker failed"],
  disk_slow: ["amber", "slow disk"],
  clock_skewed: ["amber", "skewed clock"],
  node_nearly_full: ["amber", "nearly full"],
  chunks_damaged: ["amber", "damaged chunks"],
  checksum_failures: ["amber", "checksum failures"],
};
const plots = {
  throughput: {
    series: [["Read", "blue", "read_bytes_per_second"], ["Write", "purple", "written_bytes_per_second"]],
    createScale: (values) => createLinearScale(values, 2),
    formatValue: formatByteRate,
  },
  requests: {
    series: [["Total", "blue", "requests_per_second"], ["Errors", "red", "errors_per_second"]],
    createScale: (values) => createLinearScale(values, 10),
    formatValue: (rate) => `${formatCount(rate)}/s`,
  },
  latency: {
    series: [["Median", "blue", "p50_seconds"], ["99th percentile", "purple", "p99_seconds"]],
    createScale: createLogarithmicScale,
    formatValue: formatSeconds,
  },
};

const main = document.querySelector("main");
const isLive = (node) => node.liveness === "live";

function setContent(elementID, ...children) {
  updateChildren(document.getElementById(elementID), ...children);
}

// The rows of such a table change their order with each poll, so it is paused while it contains the selection.
function setRanking(elementID, table) {
  const [element, selection] = [document.getElementById(elementID), getSelection()];
  const isPaused = !selection.isCollapsed && selection.containsNode(element, true);
  element.parentElement.classList.toggle("paused", isPaused);
  if (!isPaused) updateChildren(element, table);
}

function renderBanner(tone, title, detail, problems = []) {
  document.title = `${title} · Nereid`;
  document.getElementById("banner").className = `card ${tone}`;
  setContent("health", title);
  setContent("health-detail", detail);
  setContent("problems", ...problems.map((problem) => createElement("li", "",
    createBadge(severityTones[problem.severity], problem.severity),
    createElement("div", "", createElement("strong", "", problem.summary), createElement("div", "", problem.action)))));
}

// Like df, the meter omits the reserve and the space of other programs.
function createSpaceMeter({ used_bytes: usedBytes, available_bytes: availableBytes }) {
  const fraction = usedBytes / Math.max(1, usedBytes + availableBytes);
  return createMeter(fraction === 1 ? "red" : fraction > 0.9 ? "amber" : "blue", fraction);
}

function renderTiles({ status, range_count: rangeCount }) {
  const createTile = (title, tone, figure, ...details) => createElement("section", "card",
    createElement("div", "muted", title), createElement("div", `figure ${tone}`, figure), createElement("div", "muted", ...details));
  const liveCount = status.nodes.filter(isLive).length;
  const downCount = status.nodes.length - liveCount + status.lost_addresses.length;
  const domainCount = new Set(status.nodes.map((node) => node.failure_domain)).size;
  const isFull = status.problems.some((problem) => problem.kind === "node_full");
  const [rangeTone, rangeDetail] =
    status.unavailable_range_count > 0 ? ["red", `${formatCount(status.unavailable_range_count)} unavailable`]
    : status.under_replicated_range_count > 0 ? ["amber", `${formatCount(status.under_replicated_range_count)} under-replicated`]
    : ["", "all fully replicated"];
  setContent("tiles",
    createTile("Live nodes", downCount > 0 ? "amber" : "", `${formatCount(liveCount)} of ${formatCount(liveCount + downCount)}`,
      downCount > 0 ? `${formatCount(downCount)} down` : `in ${formatQuantity(domainCount, "failure domain")}`),
    createTile("Ranges", rangeTone, formatCount(rangeCount), rangeDetail),
    createTile("Used space", "", formatBytes(status.file_space.used_bytes), `${formatBytes(status.used_bytes)} on the disks`, createSpaceMeter(status.file_space)),
    createTile("Available space", isFull ? "red" : "", formatBytes(status.file_space.available_bytes), `of ${formatBytes(status.file_space.capacity_bytes)} for files`),
    status.session_count === null
      ? createTile("Clients", "", "–", "unknown at present")
      : createTile("Clients", "", formatCount(status.session_count), "with a live session"));
}

function renderBalance(nodes) {
  const counts = nodes.filter(isLive).map((node) => node.replica_count);
  const maximum = Math.max(1, ...nodes.map((node) => node.replica_count));
  const hasLabels = nodes.length <= maxLabeledColumnCount;
  const createColumn = (node) => {
    const leaders = createElement("div", "");
    leaders.style.height = `${(100 * node.leader_count) / Math.max(1, node.replica_count)}%`;
    const column = createElement("div", `column ${isLive(node) ? "pale-blue" : "red"}`, leaders);
    column.style.height = `${((hasLabels ? 75 : 100) * node.replica_count) / maximum}%`;
    const slot = hasLabels
      ? createElement("div", "", formatCount(node.replica_count), column, createElement("div", "column-label", node.address))
      : createElement("div", "", column);
    slot.title = `${node.address}: ${formatQuantity(node.replica_count, "replica")}, ${formatQuantity(node.leader_count, "leader")}`;
    return slot;
  };
  const [fewest, most] = [Math.min(...counts), Math.max(...counts)].map(formatCount);
  setContent("balance",
    createElement("div", "legend",
      createLegendEntry("blue", "Leaders"), createLegendEntry("pale-blue", "Followers"), createLegendEntry("red", "On a node that is down"),
      createElement("span", "muted", `${fewest === most ? most : `${fewest} to ${most}`} replicas per live node`)),
    createElement("div", "columns", ...nodes.map(createColumn)));
}

function describeChunks({ degraded_count: degradedCount, unreadable_count: unreadableCount, spare_count: spareCount }) {
  const outlook = unreadableCount > 0 ? `${formatCount(unreadableCount)} unreadable` : `the worst survives ${formatQuantity(spareCount, "more failure")}`;
  return ` ${formatQuantity(degradedCount, "chunk")} with a missing copy or fragment; ${outlook}.`;
}

function renderRepairs({ repair, chunks, under_replicated_range_count: rangeCount, unavailable_range_count: unavailableCount }) {
  const size = repair.under_replicated_bytes > 0 ? ` (${formatBytes(repair.under_replicated_bytes)})` : "";
  setContent("repair-summary",
    rangeCount > 0 ? `${formatQuantity(rangeCount, "range")} under-replicated${size}.` : "No range needs a repair.",
    chunks.degraded_count > 0 ? describeChunks(chunks) : "",
    chunks.uncounted_range_count > 0 ? ` Every chunk of ${formatQuantity(chunks.uncounted_range_count, "range")} without a live replica is unreadable.` : "",
    unavailableCount > 0 ? " A range without a majority cannot be repaired." : "",
    repair.copy_count > 0 ? ` ${formatQuantity(repair.copy_count, "replica")} being copied.` : "");
  setRanking("copies", createTable([
    ["Kind", "", (copy) => (copy.is_repair ? createBadge("amber", "repair") : createBadge("blue", "move"))],
    ["From", "", (copy) => copy.source_address],
    ["To", "", (copy) => copy.target_address],
    ["Size", "number", (copy) => formatBytes(copy.size_bytes)],
  ], repair.copies, "No replica is being copied."));
}

function renderNodes(status, activity) {
  const ratesByID = new Map(activity?.nodes.map((rates) => [rates.id, rates]));
  const badgeProblems = status.problems.filter((problem) => problem.kind in problemBadges);
  const rows = status.nodes.map((node) => {
    const badges = badgeProblems.filter((problem) => problem.addresses.includes(node.address)).map((problem) => problemBadges[problem.kind]);
    if (node.saturated_resource) badges.unshift(["amber", `overloaded ${node.saturated_resource}`]);
    if (node.mode !== "serving") badges.unshift(["purple", node.mode]);
    if (!isLive(node)) badges.unshift(["red", node.liveness]);
    return { ...node, badges, rates: ratesByID.get(node.id), rank: isLive(node) ? Math.min(badges.length, 1) : 2 };
  });
  for (const address of status.lost_addresses) {
    rows.push({ address, failure_domain: "–", replica_count: 0, leader_count: 0, used_bytes: 0, available_bytes: 0, badges: [["red", "lost"]], rank: 2 });
  }
  const formatRate = (key, formatValue) => (row) => (row.rates ? formatValue(row.rates[key]) : "–");
  setContent("node-count", `${formatCount(rows.length)} in all, those with a problem first`);
  setContent("nodes", createTable([
    ["Address", "", (row) => row.address],
    ["State", "", (row) => (row.badges.length > 0 ? row.badges : [["green", "live"]]).map((badge) => createBadge(...badge))],
    ["Failure domain", "name", (row) => row.failure_domain],
    ["Replicas", "number", (row) => formatCount(row.replica_count)],
    ["Leaders", "number", (row) => formatCount(row.leader_count)],
    ["Used", "number", (row) => [formatBytes(row.used_bytes), createSpaceMeter(row)]],
    ["Available", "number", (row) => formatBytes(row.available_bytes)],
    ["Requests/s", "number", formatRate("requests_per_second", formatCount)],
    ["Read", "number", formatRate("read_bytes_per_second", formatByteRate)],
    ["Write", "number", formatRate("written_bytes_per_second", formatByteRate)],
    ["p99", "number", formatRate("p99_seconds", formatSeconds)],
    ["Slowest sync", "number", (row) => formatSeconds(row.sync_latency_seconds)],
  ], rows.sort((a, b) => b.rank - a.rank), "The cluster has no node."));
}

function renderUsage({ usage }) {
  const createUsageCell = (count, limit, formatValue) =>
    (limit > 0 ? [`${formatValue(count)} of ${formatValue(limit)}`, createSpaceMeter({ used_bytes: count, available_bytes: Math.max(0, limit - count) })] : formatValue(count));
  setContent("usage-summary", usage ? `${formatBytes(usage.byte_count)} in ${formatQuantity(usage.inode_count, "inode")}` : "");
  setContent("projects", createTable([
    ["Project", "name", (project) => project.path],
    ["State", "", (project) => (project.is_at_limit ? createBadge("red", "at limit") : createBadge("green", "within limits"))],
    ["Bytes", "number", (project) => createUsageCell(project.byte_count, project.max_byte_count, formatBytes)],
    ["Inodes", "number", (project) => createUsageCell(project.inode_count, project.max_inode_count, formatCount)],
  ], usage?.projects ?? [], usage ? "No directory has a quota." : "Unknown at present."));
}

function renderBusiest(activity) {
  const emptyText = activity ? "No requests." : "No measurement.";
  setRanking("clients", createTable([
    ["Client", "name", (client) => client.name],
    ["Host", "", (client) => client.host],
    ["Requests/s", "number", (client) => formatCount(client.requests_per_second)],
    ["Upload", "number", (client) => formatByteRate(client.uploaded_bytes_per_second)],
    ["Download", "number", (client) => formatByteRate(client.downloaded_bytes_per_second)],
  ], activity?.clients ?? [], emptyText));
  setRanking("ranges", createTable([
    ["Range", "", (range) => range.id],
    ["Space", "", (range) => range.space],
    ["Leader", "", (range) => range.leader_address],
    ["Requests/s", "number", (range) => formatCount(range.requests_per_second)],
  ], activity?.ranges ?? [], emptyText));
}

function renderState(state) {
  const { status, activity } = state;
  if (state.status_error) {
    renderBanner("red", "No node answers", state.status_error);
  } else if (status) {
    const isOnlyOverloaded = status.health === "healthy" && status.overloads.length > 0;
    renderBanner(...(isOnlyOverloaded ? overloadedStyle : healthStyles[status.health]), status.problems);
  }
  if (!status) return;
  main.hidden = false;
  main.className = state.status_error ? "stale" : "";
  setContent("cluster", `cluster ${status.cluster_id}`);
  setContent("updated", `Updated ${formatTime(state.status_time)}`);
  renderTiles(state);
  for (const [elementID, plot] of Object.entries(plots)) drawPlot(document.getElementById(elementID), state.history, plot);
  renderBalance(status.nodes);
  renderRepairs(status);
  renderNodes(status, activity);
  renderUsage(status);
  renderBusiest(activity);
}

async function pollState() {
  setTimeout(pollState, pollMilliseconds);
  let state;
  try {
    state = await (await fetch("state", { signal: AbortSignal.timeout(fetchTimeoutMilliseconds) })).json();
  } catch {
    renderBanner("gray", "Disconnected", "The process that serves this page does not answer. The figures below are old.");
    main.className = "stale";
    return;
  }
  renderState(state);
}

pollState();
