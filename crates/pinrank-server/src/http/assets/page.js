// Signs in, and keeps the document equal to the view in the URL.

import { AuthenticationError, callAction, readRows } from "./api.js";
import { createCard, createColumnList, createImages } from "./rows.js";
import { clearStatus, showStatus } from "./status.js";
import { createLink, createRequest, getSearchedId, getView } from "./view.js";

const STATUS_INTERVAL_MS = 10_000;

const getElement = (id) => document.getElementById(id);
const searchFields = getElement("search").elements;
const dialog = getElement("photo");

/** The controller of the latest request for each part of the page. */
const controllers = {};
/** The link of the view in the grid, without its open photo. */
let gridLink = null;

/** Aborts the requests for `part`, so that a late reply changes nothing, and returns a new signal. */
function replaceSignal(part) {
  controllers[part]?.abort();
  controllers[part] = new AbortController();
  return controllers[part].signal;
}

function showError(element, message) {
  Object.assign(element, { textContent: message, hidden: !message });
  if (message) element.scrollIntoView({ block: "nearest" });
}

/** Runs `action` with a new signal for `part`, and shows its error in `errorElement`. */
async function updatePart(part, errorElement, action) {
  const signal = replaceSignal(part);
  showError(errorElement, "");
  try {
    await action(signal);
  } catch (error) {
    if (signal.aborted) return;
    if (error instanceof AuthenticationError) signOut(error.message);
    else showError(errorElement, error.message);
  }
}

function clearGrid(summary) {
  getElement("results").replaceChildren();
  getElement("summary").textContent = summary;
  getElement("next-page").hidden = getElement("leave-ranking").hidden = true;
}

function showLogin(isShown) {
  getElement("login").hidden = !isShown;
  getElement("search").hidden = document.querySelector("aside").hidden = isShown;
}

function signOut(message = "") {
  delete sessionStorage.token;
  Object.keys(controllers).forEach(replaceSignal);
  gridLink = null;
  dialog.close();
  clearGrid("");
  clearStatus();
  showLogin(true);
  showError(getElement("error"), message);
}

/** Appends one page to the grid, and returns its cards. A failure leaves "Show more" as it was. */
async function appendPage(request, description, subject, signal) {
  const page = await readRows(description.table, request, signal);
  const cards = page.rows.map((row) => createCard(row, description));
  getElement("results").append(...cards);
  const [shownCount, rowCount] = [getElement("results").childElementCount, page.row_counts[0]];
  getElement("summary").textContent =
    `${shownCount.toLocaleString()} of ${rowCount.toLocaleString()} ${subject}, from snapshot version ${page.version}`;
  getElement("next-page").hidden = !page.next_page_token;
  getElement("next-page").onclick = () =>
    updatePart("grid", getElement("error"), async (nextSignal) => {
      const nextCards = await appendPage({ page_token: page.next_page_token }, description, subject, nextSignal);
      nextCards[0]?.querySelector("a").focus();
    });
  return cards;
}

async function showGrid(view, signal) {
  clearGrid("Searching…");
  searchFields.text.value = view.text;
  searchFields.where.value = view.where;
  const isRanked = view.like && !getSearchedId(view);
  Object.assign(getElement("leave-ranking"), { href: createLink({ like: "", photo: "" }), hidden: !isRanked });
  try {
    const { tables } = await callAction("list_tables", {}, signal);
    const table = view.table || tables[0];
    searchFields.table.replaceChildren(...tables.map((name) => new Option(name, name, false, name === table)));
    if (!table) throw new Error("The cluster has no tables.");
    history.replaceState(null, "", createLink({ table }));
    gridLink = createLink({ photo: "" });
    refreshStatus();
    const description = await callAction("describe_table", { table }, signal);
    const subject = isRanked ? `best matches for photo ${view.like}` : "photos";
    await appendPage(createRequest(view, description), description, subject, signal);
  } catch (error) {
    if (!signal.aborted) getElement("summary").textContent = "";
    throw error;
  }
}

/** Shows the photo in the latest version, because its rights may have changed since the grid's. */
async function showPhoto({ table, photo }, signal) {
  getElement("photo-title").textContent = `Photo ${photo}`;
  dialog.showModal();
  const [description, { rows, version }] = await Promise.all([
    callAction("describe_table", { table }, signal),
    readRows(table, { ids: [photo], columns: ["*"] }, signal),
  ]);
  if (rows.length === 0) throw new Error(`The latest version, ${version}, has no photo ${photo}.`);
  getElement("photo-title").textContent = `Photo ${photo} in the latest version, ${version}`;
  dialog.querySelector("figure").append(...createImages(rows[0], description));
  dialog.querySelector("dl").append(...createColumnList(rows[0], description));
}

function refreshStatus() {
  if (sessionStorage.token && !document.hidden) showStatus(getView().table, replaceSignal("status"));
}

function showView() {
  // A fragment is never sent to a server. Removing its token keeps it out of copied links.
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  history.replaceState(null, "", createLink());
  if (token) return signIn(token);
  showLogin(!sessionStorage.token);
  if (!sessionStorage.token) return;

  const view = getView();
  if (gridLink !== createLink({ photo: "" })) {
    gridLink = null;
    updatePart("grid", getElement("error"), (signal) => showGrid(view, signal));
  }
  for (const element of dialog.querySelectorAll("figure, dl")) element.replaceChildren();
  updatePart("photo", dialog.querySelector(".error"), (signal) => (view.photo ? showPhoto(view, signal) : dialog.close()));
}

function signIn(token) {
  signOut();
  sessionStorage.token = token;
  showView();
}

/** Opens a view. The current view is read again, from the latest version. */
function openView(changes) {
  const link = createLink(changes);
  if (link !== location.hash) history.pushState(null, "", link);
  gridLink = null;
  showView();
}

getElement("login").onsubmit = (event) => {
  event.preventDefault();
  signIn(getElement("token").value.trim());
  event.target.reset();
};
getElement("search").onsubmit = (event) => {
  event.preventDefault();
  openView({ text: searchFields.text.value.trim(), where: searchFields.where.value.trim() });
};
searchFields.table.onchange = () => openView({ table: searchFields.table.value, text: "", where: "", like: "" });
getElement("sign-out").onclick = () => signOut();
dialog.onclose = () => {
  if (sessionStorage.token && !dialog.open && getView().photo) location.hash = createLink({ photo: "" });
};
addEventListener("hashchange", showView);
setInterval(refreshStatus, STATUS_INTERVAL_MS);
showView();
