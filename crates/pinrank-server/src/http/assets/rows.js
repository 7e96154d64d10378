// Renders rows. Table data reaches the document only as text nodes, so it is never parsed as markup.

import { parseId } from "./query.js";
import { createLink, getView } from "./view.js";

export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

/** A blob's URL names the coordinator's advertised address, which the browser may not reach. */
function getBlobPath(url) {
  return `.${new URL(url).pathname}`;
}

/** Shows the first of `urls` that the browser can load and decode. */
function createImage([url, ...otherUrls], alt) {
  const message = "No preview: the image is unavailable, or is not PNG, JPEG, GIF, WebP or AVIF.";
  if (!url) return createElement("p", { className: "details" }, message);
  const image = createElement("img", { src: getBlobPath(url), alt });
  image.onerror = () => image.replaceWith(createImage(otherUrls, alt));
  return image;
}

/** Returns a preview of `row` from the first of `columns` that has one, or an empty list if no column is declared. */
function createPreviews(row, columns, alt) {
  const names = [...new Set(columns)].filter((name) => name !== null);
  return names.length > 0 ? [createImage(names.map((name) => row[name]).filter(Boolean), alt)] : [];
}

function formatText(value) {
  return typeof value === "string" ? value : JSON.stringify(value);
}

/** Returns null if no column is declared. `row[null]` would read a column with the name "null". */
function getValue(row, column) {
  return column === null ? null : row[column];
}

/** Marks `row` as usable only if its rights equal a declared value. Without a declaration it has no mark. */
function createRightsMarks(row, { rights_column: column, usable_values: usableValues }) {
  if (column === null) return [];
  const [value, isUsable] = [row[column], usableValues.includes(row[column])];
  const text = typeof value === "string" && value.trim() ? value : `${column}: ${JSON.stringify(value)}`;
  const title = isUsable ? "Usable" : "Not usable";
  return [createElement("span", { className: `rights ${isUsable ? "usable" : "unusable"}`, title }, text)];
}

/** Replaces the rights mark of a card, if the photo is absent from a later `version` or has another mark there. */
export function markOutdatedCard({ card, row, display }, latestRow, version, { display: latestDisplay }) {
  const formatMark = (...parameters) => createRightsMarks(...parameters)[0]?.outerHTML;
  if (latestRow && formatMark(latestRow, latestDisplay) === formatMark(row, display)) return;
  const text = `${latestRow ? "Rights changed" : "Removed"} by version ${version}`;
  card.querySelector(".rights")?.remove();
  card.querySelector(".similar").after(createElement("span", { className: "rights unusable", title: "Search again" }, text));
}

export function createCard(row, description) {
  const { id_column: idColumn, display } = description;
  const card = document.getElementById("card").content.firstElementChild.cloneNode(true);
  const select = (selector) => card.querySelector(selector);
  const id = row[idColumn];
  select(".open").prepend(...createPreviews(row, [display.thumbnail_column, display.image_column], ""));
  select(".caption").textContent = getValue(row, display.caption_column) ?? "";
  select(".row-id").textContent = `ID ${id}`;
  if ("_score" in row) select(".score").textContent = `#${row._rank + 1} · ${row._score.toPrecision(4)}`;
  select(".similar").after(...createRightsMarks(row, display));

  const view = getView();
  if (view.group_by && "_rank" in row) {
    card.append(createElement("p", { className: "details group" }, `${view.group_by}: ${formatText(row[view.group_by])}`));
  }
  if (parseId(view.like, description) === id) card.append(createElement("p", { className: "picked" }, "The photo that you picked"));
  select(".open").href = createLink({ photo: id });
  // The ID that found this photo would exclude the others from its ranking.
  const text = parseId(view.text, description) === id ? "" : view.text;
  select(".similar").href = createLink({ like: id, photo: "", text });
  return card;
}

/** Returns the whole image of `row`, or an empty list if the table declares none. */
export function createImages(row, { display }) {
  return createPreviews(row, [display.image_column, display.thumbnail_column], getValue(row, display.caption_column) ?? "");
}

/** Without `noopener`, the new tab would get a copy of the token. */
export function openBlob(url) {
  open(getBlobPath(url), "_blank", "noopener");
}

/** Returns a term and a definition for every column of `row`. A blob's button calls `onOpen` with its column. */
export function createColumnList(row, description, onOpen) {
  const formatValue = (name, value) => {
    if (value !== null && description.blob_columns.includes(name)) {
      return createElement("button", { onclick: () => onOpen(name) }, "Open");
    }
    return formatText(value);
  };
  return Object.entries(row).flatMap(([name, value]) => [
    createElement("dt", {}, name),
    createElement("dd", { dir: "auto" }, formatValue(name, value)),
  ]);
}

/** Returns an item for each write of a row, the latest first. */
export function createWriteList({ writes, firstVersion }) {
  const lines = writes.toReversed().map(({ version, time, operation, token, token_name: tokenName, reason }) => {
    // Several tokens can have one name.
    const author = token ? ` by token ${tokenName ? `“${tokenName}” (${token})` : token}` : "";
    const localTime = new Date(time).toLocaleString(undefined, { timeZoneName: "short" });
    return `Version ${version}, ${localTime}: ${operation}${author}${reason ? `: ${reason}` : ""}`;
  });
  if (firstVersion > 1) lines.push(`Writes before version ${firstVersion} are not recorded.`);
  return (lines.length > 0 ? lines : ["No write has named this ID."]).map((line) => createElement("li", {}, line));
}
