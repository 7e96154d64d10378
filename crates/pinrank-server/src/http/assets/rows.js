// Renders rows. Table data reaches the document only as text nodes, so it is never parsed as markup.

import { chooseColumns, createLink, getSearchedId, getView, isRightsStatus } from "./view.js";

/** Only these exact values are shown as usable. Any unknown value is shown as a warning. */
const CLEARED_PATTERN = /^(cleared|approved|licen[cs]ed)$/i;
/** These match words that are separated by single spaces. */
const DENIED_PATTERN =
  /(?<!\b(not|no|non|un|never|no longer) )\b(revoked|restricted|expired|denied|rejected|blocked|withdrawn|suspended|terminated|cancell?ed|prohibited|embargo|taken? ?down)/i;
const NOT_CLEARED_PATTERN = /\b(not|non|un) ?(cleared|approved|licen[cs]ed)/i;

export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

/** A blob's URL names the coordinator's advertised address, which the browser may not reach. */
function getBlobPath(url) {
  return `.${new URL(url).pathname}`;
}

function createImage(url, alt) {
  const image = createElement("img", { src: getBlobPath(url), alt });
  const message = "No preview: the image is unavailable, or is not PNG, JPEG, GIF, WebP or AVIF.";
  image.onerror = () => image.replaceWith(createElement("p", { className: "details" }, message));
  return image;
}

function formatText(value) {
  return typeof value === "string" ? value : JSON.stringify(value);
}

function isDenied(value) {
  const words = formatText(value).replace(/[\s_-]+|(?<=[a-z])(?=[A-Z])/g, " ");
  return DENIED_PATTERN.test(words) || NOT_CLEARED_PATTERN.test(words);
}

/** A status contradicts unless it is empty or cleared. A column such as `license_type` has other values. */
function isContradiction(name, value) {
  const text = formatText(value ?? "").trim();
  return isRightsStatus(name) ? text !== "" && !CLEARED_PATTERN.test(text) : isDenied(text);
}

/** Returns the text and the class of a card's rights. */
function describeRights(row, { rights, secondaryRights, hasExactRights }) {
  const names = [...rights, ...secondaryRights.filter((name) => isContradiction(name, row[name]))];
  const warning = names.some((name) => isDenied(row[name])) ? "denied" : "unknown";
  if (!hasExactRights || names.length > 1) {
    return [names.map((name) => `${name}: ${formatText(row[name])}`).join(", "), warning];
  }
  const text = formatText(row[names[0]] ?? "");
  return [text, CLEARED_PATTERN.test(text) ? "cleared" : warning];
}

export function createCard(row, description) {
  const card = document.getElementById("card").content.firstElementChild.cloneNode(true);
  const select = (selector) => card.querySelector(selector);
  const [columns, id] = [chooseColumns(description), row[description.id_column]];
  if (row[columns.image]) select(".open").prepend(createImage(row[columns.image], ""));
  select(".caption").textContent = row[columns.caption] ?? "";
  select(".row-id").textContent = `ID ${id}`;
  if ("_score" in row) select(".score").textContent = `#${row._rank + 1} · ${row._score.toPrecision(4)}`;

  const [rightsText, rightsClass] = describeRights(row, columns);
  select(".rights").textContent = rightsText.trim() || "rights unknown";
  select(".rights").classList.add(rightsClass);

  const view = getView();
  if (view.like === String(id)) card.append(createElement("p", { className: "picked" }, "The photo that you picked"));
  select(".open").href = createLink({ photo: id });
  select(".similar").href = createLink({ like: id, photo: "", text: getSearchedId(view) ? "" : view.text });
  return card;
}

/** Returns the whole image of `row`, or an empty list if it has none. */
export function createImages(row, description) {
  const { image, caption } = chooseColumns(description);
  return row[image] ? [createImage(row[image], row[caption] ?? "")] : [];
}

export function openBlob(url) {
  open(getBlobPath(url), "_blank");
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
