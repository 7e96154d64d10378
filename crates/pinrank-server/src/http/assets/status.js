// The panel with the cluster's nodes and replicas, and the table's leases.

import { callAction } from "./api.js";
import { createElement } from "./rows.js";

function showList(id, entries) {
  const items = entries.map(([text, isHealthy = true]) =>
    createElement("li", { className: isHealthy ? "" : "unhealthy" }, text),
  );
  document.getElementById(id).replaceChildren(...items);
}

function describeStorage({ store, replica_count: replicaCount, replication }) {
  if (!replication) return [[`Files are durable in ${store.startsWith("s3:") ? "S3" : "a directory"}`]];
  const { under_replicated_file_count: deficit, fault_tolerance: tolerance } = replication;
  return [
    [`${replication.file_count.toLocaleString()} files, ${replicaCount} copies`],
    [`${deficit} under-replicated`, deficit === 0],
    [`Tolerates ${tolerance} lost disks`, tolerance > 0],
  ];
}

export function clearStatus() {
  for (const list of document.querySelectorAll("aside ul")) list.replaceChildren();
}

export async function showStatus(table, signal) {
  try {
    const [{ nodes, storage }, leaseList] = await Promise.all([
      callAction("get_cluster_status", {}, signal),
      // The grid reports an unknown table, and the cluster's status is valid without one.
      table && callAction("list_leases", { table }, signal).catch(() => null),
    ]);
    showList("nodes", nodes.map(({ address, status }) => [address, Boolean(status?.is_ready)]));
    showList("replicas", describeStorage(storage));
    showList("leases", (leaseList?.leases ?? []).map((lease) => [`Version ${lease.version}, ${lease.age_seconds} s old`]));
  } catch (error) {
    if (signal.aborted) return;
    // Figures from before the failure would look current.
    clearStatus();
    showList("nodes", [[error.message, false]]);
  }
}
