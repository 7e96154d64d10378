// Signs in, and keeps the document equal to the view in the URL.

import { AuthenticationError, ExpiryError, PermissionError, callAction, describeTable, readHistory, readRows } from "./api.js";
import { PAGE_ROW_COUNT, listGroupColumns, parseId, readFirstPage } from "./query.js";
import { createCard, createColumnList, createElement, createImages, createWriteList, markOutdatedCard, openBlob } from "./rows.js";
import { deleteToken, getEpoch, getToken, hasOutdatedToken, startEpoch, storeToken } from "./session.js";
import { clearStatus, showStatus } from "./status.js";
import { UNRANKED_FIELDS, checkFragment, createLink, getView, normalizeLink } from "./view.js";

const STATUS_INTERVAL_MS = 10_000;
const NO_TABLES_MESSAGE = "The cluster has no tables.";

const getElement = (id) => document.getElementById(id);
const searchFields = getElement("search").elements;
const groupFields = getElement("groups").elements;
const dialog = getElement("photo");

/** The controller of the latest request for each part of the page. */
const controllers = {};
/** The link of the view in the grid, without its open photo. */
let gridLink = null;
/** The card, row, display and snapshot of each ID in the grid. The row with a searched ID is first, and is not repeated on its page. */
const shownIds = new Map();
/** Like an entry of `shownIds`, for the picked photo of a ranking whose first page lacks it. */
let pickedPhoto = null;
/** The row count and the scroll position of each grid that was left, by its link. */
const positions = new Map();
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
  for (const id of ["results", "picked-photo", "notices"]) getElement(id).replaceChildren();
  shownIds.clear();
  pickedPhoto = null;
  getElement("summary").textContent = summary;
  for (const id of ["next-page", "leave-ranking", "absent-id", "absent-photo", "display-hint"]) getElement(id).hidden = true;
  for (const link of document.querySelectorAll("main .heading a")) link.removeAttribute("href");
  for (const id of ["absent-id", "absent-photo"]) getElement(id).replaceChildren();
}

function leaveGrid() {
  if (gridLink && shownIds.size > 0) positions.set(gridLink, { rowCount: shownIds.size, top: scrollY });
  gridLink = null;
}

function showLogin(isShown) {
  getElement("login").hidden = !isShown;
  getElement("search").hidden = document.querySelector("aside").hidden = isShown;
}

/** A signed-in tab marks its history entry, so that Back does not show it after "Sign out". */
function replaceLink(link) {
  history.replaceState(getToken() ? { ...history.state, epoch: getEpoch() } : history.state, "", link);
}

function clearPhoto() {
  for (const element of dialog.querySelectorAll("h2, figure, dl, ol, p")) element.replaceChildren();
}

/** Removes the token and all that was read with it. The URL keeps its view for the next sign-in. */
function signOut(message = "") {
  deleteToken();
  Object.keys(controllers).forEach(replaceSignal);
  gridLink = null;
  positions.clear();
  dialog.close();
  clearPhoto();
  clearGrid("");
  getElement("search").reset();
  searchFields.table.replaceChildren();
  groupFields.group_by.replaceChildren();
  getElement("groups").hidden = true;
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

/** Returns the card of `row`, with all that `markOutdatedCard` compares. */
function createShownRow(row, page, description) {
  const id = row[description.id_column];
  return { id, card: createCard(row, description), row, display: description.display, tableId: page.table_id, version: page.version };
}

/** Appends one page to the grid, and returns its cards. */
function appendPage(page, description, subject) {
  const cards = [];
  for (const row of page.rows) {
    if (shownIds.has(row[description.id_column])) continue;
    const shown = createShownRow(row, page, description);
    cards.push(shown.card);
    shownIds.set(shown.id, shown);
  }
  getElement("results").append(...cards);
  const [shownCount, rowCount] = [shownIds.size, page.row_counts[0]];
  getElement("summary").textContent =
    `${shownCount.toLocaleString()} of ${rowCount.toLocaleString()} ${subject}, from snapshot version ${page.version}`;
  getElement("next-page").hidden = !page.next_page_token;
  getElement("next-page").onclick = () =>
    updatePart("grid", getElement("error"), async (nextSignal) => {
      try {
        const request = { page_token: page.next_page_token, limit: PAGE_ROW_COUNT };
        const nextPage = await readRows(description.table, request, nextSignal);
        appendPage(nextPage, description, subject)[0]?.querySelector("a").focus();
      } catch (error) {
        if (error instanceof ExpiryError) getElement("next-page").hidden = true;
        throw error;
      }
    });
  return cards;
}

function showGroupFields(view, description) {
  const names = new Set([...listGroupColumns(description), view.group_by].filter(Boolean));
  const options = [...names].map((name) => new Option(name, name, false, name === view.group_by));
  groupFields.group_by.replaceChildren(new Option("(no limit)", ""), ...options);
  groupFields.group_size.value = view.group_size || 1;
  getElement("groups").hidden = !view.like || names.size === 0;
}

function showNotices(notices) {
  getElement("notices").append(...notices.map((notice) => createElement("li", {}, notice)));
}

/** Tells which columns the page cannot show. */
function showDisplayHints({ display, omitted_display_fields: omittedFields }) {
  getElement("display-hint").hidden = omittedFields.length > 0 || Object.values(display).some((name) => typeof name === "string");
  showNotices(omittedFields.map((field) => {
    const effect = field === "rights_column" ? ", so no photo is marked as usable or unusable" : "";
    return `The declared ${field.replace("_", " ")} was dropped or has another type${effect}. Declare one with “pinrank table set-display”.`;
  }));
}

/** `position` is that of an earlier visit, if Back or Forward has led here. */
async function showGrid(view, position, signal) {
  clearGrid("Searching…");
  searchFields.text.value = view.text;
  searchFields.where.value = view.where;
  if (!view.like) getElement("groups").hidden = true;
  Object.assign(getElement("leave-ranking"), { href: createLink({ ...UNRANKED_FIELDS, photo: "" }), hidden: !view.like });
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
    const description = await describeTable(table, signal);
    showDisplayHints(description);
    showGroupFields(view, description);
    const page = await readFirstPage(view, description, Math.max(PAGE_ROW_COUNT, position?.rowCount ?? 0), signal);
    showNotices(page.notices);
    if (page.pickedRow) {
      pickedPhoto = createShownRow(page.pickedRow, page, description);
      getElement("picked-photo").append(pickedPhoto.card);
    }
    appendPage(page, description, view.like ? `best matches for photo ${view.like} by “${description.vector_column}”` : "photos");
    scrollTo({ top: position?.top ?? 0 });
    if (page.isIdAbsent) {
      const photo = parseId(view.text, description);
      const quotedId = description.id_type === "string" ? `“${photo}”` : photo;
      Object.assign(getElement("absent-id"), { textContent: `No photo in this result has the ID ${quotedId}.`, hidden: false });
      const textContent = `Open the history of ID ${photo}`;
      Object.assign(getElement("absent-photo"), { textContent, href: createLink({ photo }), hidden: false });
    }
  } catch (error) {
    if (!signal.aborted) getElement("summary").textContent = "";
    throw error;
  }
}

async function readLatestRow(table, photo, signal) {
  const [description, { rows, version, table_id: tableId }] = await Promise.all([
    describeTable(table, signal),
    readRows(table, { ids: [photo], columns: ["*"] }, signal),
  ]);
  const id = parseId(photo, description);
  for (const shown of [shownIds.get(id), pickedPhoto].filter((entry) => entry?.id === id)) {
    if (shown.tableId !== tableId || shown.version <= version) markOutdatedCard(shown, rows[0], version, description);
  }
  if (rows.length === 0) throw new Error(`The latest version, ${version}, has no photo ${photo}.`);
  return { description, row: rows[0], version };
}

/** Reads the blob's URL again, because the one in the open photo lasts only 5 minutes. */
function openLatestBlob(table, photo, column) {
  updatePart("photo", dialog.querySelector(".error"), async (signal) => {
    const { row, version } = await readLatestRow(table, photo, signal);
    if (!row[column]) throw new Error(`In the latest version, ${version}, "${column}" of photo ${photo} is null.`);
    openBlob(row[column]);
  });
}

async function showHistory(table, photo, signal) {
  try {
    getElement("history").replaceChildren(...createWriteList(await readHistory(table, photo, signal)));
  } catch (error) {
    throw error instanceof PermissionError ? new Error("Only a token with the role write or admin may read it.") : error;
  }
}

/** Shows the photo in the latest version, because its rights may have changed since the grid's. */
async function showPhoto({ table, photo }, signal) {
  getElement("photo-title").textContent = `Photo ${photo}`;
  dialog.showModal();
  table ||= (await callAction("list_tables", {}, signal)).tables[0];
  if (!table) throw new Error(NO_TABLES_MESSAGE);
  // A photo that was deleted or taken down has only a history.
  updatePart("history", getElement("history-error"), (historySignal) => showHistory(table, photo, historySignal));
  const { description, row, version } = await readLatestRow(table, photo, signal);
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
  // Only an entry that has been shown has a state.
  const isRevisit = history.state !== null;
  replaceLink(normalizeLink());
  showLogin(!getToken());
  if (!getToken()) return;

  const view = getView();
  if (!isRevisit && view.photo && !dialog.open && gridLink === createLink({ photo: "" })) {
    history.replaceState({ ...history.state, followsGrid: true }, "");
  }
  if (gridLink !== createLink({ photo: "" }) || normalizeLink() !== createLink()) {
    leaveGrid();
    const position = isRevisit ? positions.get(createLink({ photo: "" })) : undefined;
    updatePart("grid", getElement("error"), (signal) => showGrid(view, position, signal));
  }
  replaceSignal("history");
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
  history[link === location.hash ? "replaceState" : "pushState"](null, "", link);
  leaveGrid();
  showView();
}

function getTypedFields() {
  return { text: searchFields.text.value, where: searchFields.where.value.trim() };
}

getElement("login").onsubmit = (event) => {
  event.preventDefault();
  signIn(getElement("token").value.trim());
  event.target.reset();
};
getElement("search").onsubmit = (event) => {
  event.preventDefault();
  openView(getTypedFields());
};
searchFields.table.onchange = () => openView({ table: searchFields.table.value, text: "", where: "", ...UNRANKED_FIELDS });
getElement("groups").onsubmit = (event) => event.preventDefault();
getElement("groups").onchange = () => {
  const [column, size] = [groupFields.group_by.value, groupFields.group_size.value];
  const changes = { ...getTypedFields(), group_by: column, group_size: column && size };
  if (getElement("groups").reportValidity() && createLink(changes) !== createLink()) openView(changes);
};
getElement("sign-out").onclick = () => {
  startEpoch();
  signOutAndClearView();
};
dialog.onclose = () => {
  if (!getToken() || dialog.open || !getView().photo) return;
  // Replacing the entry would leave two equal ones, between which Back changes nothing.
  if (history.state?.followsGrid) history.back();
  else location.replace(createLink({ photo: "" }));
};
// The second click of a double click on "Show more" lands on a new card.
getElement("results").onclick = (event) => {
  if (event.detail > 1) event.preventDefault();
};
// The browser would restore a position before the grid has its rows.
history.scrollRestoration = "manual";
addEventListener("hashchange", showView);
addEventListener("storage", followOtherTabs);
// A page that returns from the back-forward cache has missed its storage events.
addEventListener("pageshow", followOtherTabs);
document.addEventListener("visibilitychange", refreshStatus);
// A poll that aborted the previous one would keep it from ever reaching its timeout.
setInterval(() => pendingStatusSignal || refreshStatus(), STATUS_INTERVAL_MS);
showView();
