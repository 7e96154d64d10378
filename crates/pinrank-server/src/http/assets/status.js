// The panel with the cluster's state, nodes and replicas, and the table's leases.

import { AuthenticationError, PermissionError, callAction } from "./api.js";
import { createElement } from "./rows.js";
import { createLink } from "./view.js";

const MAX_PROBLEM_COUNT = 5;
const MAX_NODE_LINK_COUNT = 5;
const NO_ACCESS_MESSAGE = "This token cannot read the cluster's state";
/** What the placeholders in a remedy's commands stand for. */
const PLACEHOLDERS = { ID: "the ID of the node", TABLE: "the name of the table" };

/** The HTTP URLs of the other coordinators in the last status, the running ones first. They serve this page too. */
let otherNodeUrls = [];

function showList(id, entries) {
  const items = entries.map(([text, isHealthy = true]) =>
    createElement("li", { className: isHealthy ? "" : "unhealthy" }, text),
  );
  document.getElementById(id).replaceChildren(...items);
}

function describeStorage({ store, replica_count: replicaCount, replication }) {
  if (store !== "none") return [[`Files are durable in ${store.startsWith("s3:") ? "S3" : "a directory"}`]];
  if (!replication) return [["The replicas are unknown", false]];
  const { under_replicated_file_count: deficit, fault_tolerance: tolerance } = replication;
  return [
    [`${replication.file_count.toLocaleString()} files, ${replicaCount} copies`],
    [`${deficit} under-replicated`, deficit === 0],
    [`Tolerates ${tolerance} lost disks`, tolerance > 0],
  ];
}

/** The text of a remedy has its commands between backticks. */
function createRemedy(text) {
  const parts = text.split("`");
  const words = parts.flatMap((part, index) => (index % 2 ? part.split(" ") : []));
  const notes = Object.entries(PLACEHOLDERS).filter(([name]) => words.includes(name)).map(([name, meaning]) => `. Replace ${name} with ${meaning}`);
  return createElement("li", {}, ...parts.map((part, index) => (index % 2 ? createElement("code", {}, part) : part)), ...notes);
}

function createNodeLink(url) {
  const link = createElement("a", { href: `${url}/${createLink()}` }, url);
  return createElement("li", {}, "If this node is down, sign in at ", link);
}

function showCluster({ state, problems, remedies = [], nodes, down_nodes: downNodes, storage }) {
  const shownProblems = problems.slice(0, MAX_PROBLEM_COUNT).map(({ message }) => [message, false]);
  const omittedCount = problems.length - shownProblems.length;
  if (omittedCount > 0) shownProblems.push([`${omittedCount} more problems`, false]);
  showList("state", [[`The cluster is ${state}`, state === "healthy"], ...shownProblems]);
  document.getElementById("remedies").append(...remedies.map(({ remedy }) => createRemedy(remedy)));
  const urls = [...nodes, ...downNodes].filter(({ roles }) => roles.coordinator).map((node) => node.http_url);
  otherNodeUrls = urls.filter((url) => /^https?:/.test(url) && url !== location.origin).slice(0, MAX_NODE_LINK_COUNT);
  showList("nodes", [
    ...downNodes.map(({ address }) => [`${address} is down`, false]),
    ...nodes.map(({ address, status }) => [address, status?.problems.length === 0]),
  ]);
  showList("replicas", describeStorage(storage));
}

async function describeLeases(table, signal) {
  try {
    const { leases } = await callAction("list_leases", { table }, signal);
    if (leases.length === 0) return [["None that this token may see"]];
    return leases.map((lease) => [`Version ${lease.version}, ${lease.age_seconds} s old`]);
  } catch (error) {
    return [[`The leases are unknown. ${error.message}`, false]];
  }
}

function clearLists() {
  for (const list of document.querySelectorAll("aside ul")) list.replaceChildren();
}

export function clearStatus() {
  otherNodeUrls = [];
  clearLists();
}

export async function showStatus(table, signal) {
  try {
    const [cluster, leases] = await Promise.all([
      // A token that is limited to some tables may not read the cluster's status.
      callAction("get_cluster_status", {}, signal).catch((error) => {
        if (!(error instanceof PermissionError)) throw error;
      }),
      table ? describeLeases(table, signal) : [],
    ]);
    signal.throwIfAborted();
    clearStatus();
    if (cluster) showCluster(cluster);
    else document.getElementById("state").append(createElement("li", { className: "unknown" }, NO_ACCESS_MESSAGE));
    showList("leases", leases);
  } catch (error) {
    if (signal.aborted || error instanceof AuthenticationError) throw error;
    // Figures from before the failure would look current.
    clearLists();
    showList("state", [[`The cluster's state is unknown. ${error.message}`, false]]);
    document.getElementById("remedies").append(...otherNodeUrls.map(createNodeLink));
  }
}
