// Renders rows. Table data reaches the document only as text nodes, so it is never parsed as markup.

import { chooseColumns, createLink, getSearchedId, getView } from "./view.js";

/** Only these exact values are shown as usable. Any unknown value is shown as a warning. */
const CLEARED_PATTERN = /^(cleared|approved|licen[cs]ed)$/i;
const DENIED_PATTERN = /revoked|restricted|expired|denied|blocked|withdrawn|embargo|taken?.?down/i;

export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

/** A blob's URL names the coordinator's advertised address, which the browser may not reach. */
function getBlobPath(url) {
  return `.${new URL(url).pathname}`;
}

export function createCard(row, description) {
  const card = document.getElementById("card").content.firstElementChild.cloneNode(true);
  const select = (selector) => card.querySelector(selector);
  const [columns, id] = [chooseColumns(description), row[description.id_column]];
  if (row[columns.image]) select("img").src = getBlobPath(row[columns.image]);
  else select("img").remove();
  select(".caption").textContent = row[columns.caption] ?? "";
  select(".row-id").textContent = `ID ${id}`;
  if ("_score" in row) select(".score").textContent = `#${row._rank + 1} · ${row._score.toPrecision(4)}`;

  const rights = row[columns.rights] ?? "";
  select(".rights").textContent = rights;
  select(".rights").classList.toggle("cleared", CLEARED_PATTERN.test(rights));
  select(".rights").classList.toggle("denied", DENIED_PATTERN.test(rights));

  const view = getView();
  select(".open").href = createLink({ photo: id });
  select(".similar").href = createLink({ like: id, photo: "", text: getSearchedId(view) ? "" : view.text });
  return card;
}

/** Returns the whole image of `row`, or an empty list if it has none. */
export function createImages(row, description) {
  const { image, caption } = chooseColumns(description);
  return row[image] ? [createElement("img", { src: getBlobPath(row[image]), alt: row[caption] ?? "" })] : [];
}

/** Returns a term and a definition for every column of `row`. */
export function createColumnList(row, description) {
  const formatValue = (name, value) => {
    if (value !== null && description.blob_columns.includes(name)) {
      return createElement("a", { href: getBlobPath(value), target: "_blank" }, "Open");
    }
    return typeof value === "string" ? value : JSON.stringify(value);
  };
  return Object.entries(row).flatMap(([name, value]) => [
    createElement("dt", {}, name),
    createElement("dd", {}, formatValue(name, value)),
  ]);
}
