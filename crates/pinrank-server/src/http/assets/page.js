// Signs in, and keeps the document equal to the view in the URL.

import { AuthenticationError, ExpiryError, callAction, describeTable, readRows } from "./api.js";
import { createCard, createColumnList, createImages, openBlob } from "./rows.js";
import { deleteToken, getEpoch, getToken, hasOutdatedToken, startEpoch, storeToken } from "./session.js";
import { clearStatus, showStatus } from "./status.js";
import { checkFragment, createLink, createRequest, findSearchedId, getView, normalizeLink } from "./view.js";

const STATUS_INTERVAL_MS = 10_000;
const NO_TABLES_MESSAGE = "The cluster has no tables.";

const getElement = (id) => document.getElementById(id);
const searchFields = getElement("search").elements;
const dialog = getElement("photo");

/** The controller of the latest request for each part of the page. */
const controllers = {};
/** The link of the view in the grid, without its open photo. */
let gridLink = null;
/** The signal of the status request that has not ended yet. */
let pendingStatusSignal = null;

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
  getElement("next-page").hidden = getElement("leave-ranking").hidden = getElement("display-hint").hidden = true;
  getElement("leave-ranking").removeAttribute("href");
}

function showLogin(isShown) {
  getElement("login").hidden = !isShown;
  getElement("search").hidden = document.querySelector("aside").hidden = isShown;
}

/** A signed-in tab marks its history entry, so that Back does not show it after "Sign out". */
function replaceLink(link) {
  history.replaceState(getToken() ? { epoch: getEpoch() } : history.state, "", link);
}

function clearPhoto() {
  for (const element of dialog.querySelectorAll("h2, figure, dl, .error")) element.replaceChildren();
}

/** Removes the token and all that was read with it. The URL keeps its view for the next sign-in. */
function signOut(message = "") {
  deleteToken();
  Object.keys(controllers).forEach(replaceSignal);
  gridLink = null;
  dialog.close();
  clearPhoto();
  clearGrid("");
  getElement("search").reset();
  searchFields.table.replaceChildren();
  clearStatus();
  showLogin(true);
  showError(getElement("error"), message);
}

function signOutAndClearView() {
  signOut();
  history.replaceState(null, "", location.pathname);
}

function followOtherTabs() {
  if (hasOutdatedToken()) signOutAndClearView();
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
      try {
        const nextCards = await appendPage({ page_token: page.next_page_token }, description, subject, nextSignal);
        nextCards[0]?.querySelector("a").focus();
      } catch (error) {
        if (error instanceof ExpiryError) getElement("next-page").hidden = true;
        throw error;
      }
    });
  return cards;
}

async function showGrid(view, signal) {
  clearGrid("Searching…");
  searchFields.text.value = view.text;
  searchFields.where.value = view.where;
  Object.assign(getElement("leave-ranking"), { href: createLink({ like: "", photo: "" }), hidden: !view.like });
  try {
    const { tables } = await callAction("list_tables", {}, signal);
    const table = view.table || tables[0];
    searchFields.table.replaceChildren(...tables.map((name) => new Option(name, name, false, name === table)));
    checkFragment();
    if (!table) throw new Error(NO_TABLES_MESSAGE);
    replaceLink(createLink({ table }));
    gridLink = createLink({ photo: "" });
    refreshStatus();
    if (!tables.includes(table)) {
      searchFields.table.prepend(new Option(table, table, false, true));
      throw new Error(`This token has no table named "${table}". Choose one from the menu.`);
    }
    const tableDescription = await describeTable(table, signal);
    const hasRow = async (id) => (await readRows(table, { ids: [id], columns: [] }, signal)).rows.length > 0;
    const description = { ...tableDescription, searchedId: await findSearchedId(view, tableDescription, hasRow) };
    const isRanked = view.like && !description.searchedId;
    getElement("leave-ranking").hidden = !isRanked;
    getElement("display-hint").hidden = Object.values(description.display).some((name) => typeof name === "string");
    const subject = isRanked ? `best matches for photo ${view.like}` : "photos";
    await appendPage(createRequest(view, description), description, subject, signal);
  } catch (error) {
    if (!signal.aborted) getElement("summary").textContent = "";
    throw error;
  }
}

async function readLatestRow(table, photo, columns, signal) {
  const { rows, version } = await readRows(table, { ids: [photo], columns }, signal);
  if (rows.length === 0) throw new Error(`The latest version, ${version}, has no photo ${photo}.`);
  return { row: rows[0], version };
}

/** Reads the blob's URL again, because the one in the open photo lasts only 5 minutes. */
function openLatestBlob(table, photo, column) {
  updatePart("photo", dialog.querySelector(".error"), async (signal) => {
    const { row, version } = await readLatestRow(table, photo, [column], signal);
    if (!row[column]) throw new Error(`In the latest version, ${version}, "${column}" of photo ${photo} is null.`);
    openBlob(row[column]);
  });
}

/** Shows the photo in the latest version, because its rights may have changed since the grid's. */
async function showPhoto({ table, photo }, signal) {
  getElement("photo-title").textContent = `Photo ${photo}`;
  dialog.showModal();
  table ||= (await callAction("list_tables", {}, signal)).tables[0];
  if (!table) throw new Error(NO_TABLES_MESSAGE);
  const [description, { row, version }] = await Promise.all([
    describeTable(table, signal),
    readLatestRow(table, photo, ["*"], signal),
  ]);
  getElement("photo-title").textContent = `Photo ${photo} in the latest version, ${version}`;
  dialog.querySelector("figure").append(...createImages(row, description));
  dialog.querySelector("dl").append(...createColumnList(row, description, (name) => openLatestBlob(table, photo, name)));
}

async function refreshStatus() {
  if (!getToken() || document.hidden) return;
  const signal = (pendingStatusSignal = replaceSignal("status"));
  try {
    await showStatus(getView().table, signal);
  } catch (error) {
    if (!signal.aborted) signOut(error.message);
  } finally {
    if (pendingStatusSignal === signal) pendingStatusSignal = null;
  }
}

function showView() {
  // A fragment is never sent to a server. Removing its token keeps it out of copied links.
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    history.replaceState(null, "", normalizeLink());
    return signIn(token);
  }
  if (history.state && history.state.epoch !== getEpoch()) history.replaceState(null, "", location.pathname);
  // The URL may be a new link, which an outdated token must not clear.
  if (hasOutdatedToken()) signOut();
  replaceLink(normalizeLink());
  showLogin(!getToken());
  if (!getToken()) return;

  const view = getView();
  if (gridLink !== createLink({ photo: "" }) || normalizeLink() !== createLink()) {
    gridLink = null;
    updatePart("grid", getElement("error"), (signal) => showGrid(view, signal));
  }
  clearPhoto();
  updatePart("photo", dialog.querySelector(".error"), (signal) => (view.photo ? showPhoto(view, signal) : dialog.close()));
}

function signIn(token) {
  signOut();
  storeToken(token);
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
getElement("sign-out").onclick = () => {
  startEpoch();
  signOutAndClearView();
};
dialog.onclose = () => {
  if (getToken() && !dialog.open && getView().photo) location.replace(createLink({ photo: "" }));
};
// The second click of a double click on "Show more" lands on a new card.
getElement("results").onclick = (event) => {
  if (event.detail > 1) event.preventDefault();
};
addEventListener("hashchange", showView);
addEventListener("storage", followOtherTabs);
// A page that returns from the back-forward cache has missed its storage events.
addEventListener("pageshow", followOtherTabs);
document.addEventListener("visibilitychange", refreshStatus);
// A poll that aborted the previous one would keep it from ever reaching its timeout.
setInterval(() => pendingStatusSignal || refreshStatus(), STATUS_INTERVAL_MS);
showView();
