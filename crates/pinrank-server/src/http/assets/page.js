// Table data reaches the document only through textContent, so it is never parsed as markup.

const PAGE_ROW_COUNT = 48;
const RANKED_ROW_COUNT = 10 * PAGE_ROW_COUNT;
const STATUS_INTERVAL_MS = 10_000;

const getElement = (id) => document.getElementById(id);
const state = { description: null, queryRowId: null, pageToken: null, requestNumber: 0 };

async function postJson(path, body) {
  const response = await fetch(`v1/${path}`, {
    method: "POST",
    headers: { authorization: `Bearer ${sessionStorage.token}`, "content-type": "application/json" },
    body: JSON.stringify(body),
  });
  const result = await response.json();
  if (response.status === 401) showLogin(true);
  if (!response.ok) throw new Error(result.message);
  return result;
}

function showLogin(isShown) {
  getElement("login").hidden = !isShown;
  getElement("search").hidden = document.querySelector("aside").hidden = isShown;
}

/** Wraps an action as an event handler that shows its error. */
function createHandler(action) {
  return async (event) => {
    event?.preventDefault();
    try {
      getElement("error").hidden = true;
      await action();
    } catch (error) {
      Object.assign(getElement("error"), { textContent: error.message, hidden: false });
    }
  };
}

/** Chooses the columns that a card shows. Each may be undefined. */
function chooseColumns({ columns, blob_columns: blobColumns }) {
  const names = columns.filter(({ type }) => /^(Large)?Utf8$/.test(type)).map(({ name }) => name);
  const rights = names.find((name) => /rights|licen[cs]e/i.test(name));
  const caption =
    names.find((name) => /caption|title/i.test(name)) ?? names.find((name) => name !== rights);
  return { caption, rights, image: blobColumns[0] };
}

function createCard(row, columns) {
  const card = getElement("card").content.cloneNode(true);
  const id = row[state.description.id_column];
  const imageUrl = row[columns.image];
  if (imageUrl) card.querySelector("img").src = `.${new URL(imageUrl).pathname}`;
  else card.querySelector("img").remove();
  card.querySelector(".caption").textContent = row[columns.caption] ?? "";
  card.querySelector(".rights").textContent = row[columns.rights] ?? "";
  card.querySelector(".score").textContent =
    "_score" in row ? `#${row._rank + 1} · ${row._score.toPrecision(4)}` : `ID ${id}`;
  card.querySelector("button").onclick = createHandler(() => searchLike(id));
  return card;
}

/** Shows the reply to `request`, unless a later request has replaced it. */
async function showPage(request) {
  const requestNumber = ++state.requestNumber;
  const { description, queryRowId } = state;
  getElement("next-page").hidden = true;
  if (!request.page_token) {
    getElement("results").replaceChildren();
    getElement("summary").textContent = "";
  }
  const page = await postJson(`tables/${encodeURIComponent(description.table)}/search`, request);
  if (requestNumber !== state.requestNumber) return;
  const columns = chooseColumns(description);
  getElement("results").append(...page.rows.map((row) => createCard(row, columns)));
  const subject = queryRowId === null ? "rows" : `best matches for row ${queryRowId}`;
  getElement("summary").textContent =
    `${page.row_counts[0].toLocaleString()} ${subject}, from snapshot version ${page.version}`;
  state.pageToken = page.next_page_token;
  getElement("next-page").hidden = !state.pageToken;
}

/** Ranks rows by their similarity to `rowId`, or lists them if it is null. */
async function searchLike(rowId) {
  state.queryRowId = rowId;
  await showPage({
    ...(rowId === null ? { scan: true } : { vector_ids: [rowId], k: RANKED_ROW_COUNT }),
    where: getElement("filter").value.trim() || undefined,
    columns: Object.values(chooseColumns(state.description)).filter(Boolean),
    limit: PAGE_ROW_COUNT,
  });
}

async function openTable() {
  const table = getElement("table").value;
  state.description = await postJson("actions/describe_table", { table });
  await searchLike(null);
}

function showList(id, entries) {
  const items = entries.map(([textContent, isHealthy = true]) =>
    Object.assign(document.createElement("li"), { textContent, className: isHealthy ? "" : "unhealthy" }),
  );
  getElement(id).replaceChildren(...items);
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

async function refreshStatus() {
  if (document.hidden || !getElement("login").hidden) return;
  try {
    const { nodes, storage } = await postJson("actions/get_cluster_status", {});
    showList("nodes", nodes.map(({ address, status }) => [address, Boolean(status?.is_ready)]));
    showList("replicas", describeStorage(storage));
    if (!state.description) return;
    const { leases } = await postJson("actions/list_leases", { table: state.description.table });
    showList("leases", leases.map((lease) => [`Version ${lease.version}, ${lease.age_seconds} s old`]));
  } catch (error) {
    showList("nodes", [[error.message, false]]);
  }
}

async function signIn(token, preferredTable) {
  sessionStorage.token = token;
  const { tables } = await postJson("actions/list_tables", {});
  showLogin(false);
  const options = tables.map((name) => new Option(name, name, false, name === preferredTable));
  getElement("table").replaceChildren(...options);
  if (tables.length > 0) await openTable();
  else getElement("summary").textContent = "The cluster has no tables.";
  await refreshStatus();
}

getElement("login").onsubmit = createHandler(() => signIn(getElement("token").value.trim()));
getElement("search").onsubmit = createHandler(() => searchLike(state.queryRowId));
getElement("table").onchange = createHandler(openTable);
getElement("next-page").onclick = createHandler(() => showPage({ page_token: state.pageToken }));
setInterval(refreshStatus, STATUS_INTERVAL_MS);

// A fragment is never sent to a server. Removing it keeps the token out of copied links.
const parameters = new URLSearchParams(location.hash.slice(1));
history.replaceState(null, "", location.pathname);
const token = parameters.get("token") ?? sessionStorage.token;
if (token) createHandler(() => signIn(token, parameters.get("table")))();
else showLogin(true);
