// A view is what the page shows. It is stored in the URL's fragment, so that Back, a reload and a
// shared link all show it again.

const PAGE_ROW_COUNT = 48;
const RANKED_ROW_COUNT = 10 * PAGE_ROW_COUNT;
const MAX_ID_BYTES = 256;
const ID_PATTERNS = { integer: /^-?\d+$/, uuid: /^[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}$/i };
/** `like` is the row that ranks the others, and `photo` the row that is open. */
const VIEW_FIELDS = ["table", "text", "where", "like", "photo"];

/** Returns the current view. An absent field is the empty string. */
export function getView() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  return Object.fromEntries(VIEW_FIELDS.map((name) => [name, parameters.get(name) ?? ""]));
}

/** Lists the names and values in the fragment that `getView` omits: unknown fields and repeats. */
function listInvalidFields() {
  const fields = [...new URLSearchParams(location.hash.slice(1))].filter(([name]) => name !== "token");
  const names = fields.map(([name]) => name);
  return fields.filter(([name], index) => !VIEW_FIELDS.includes(name) || names.indexOf(name) < index);
}

export function checkFragment() {
  const [field] = listInvalidFields();
  if (field) {
    throw new Error(`The link's field "${field[0]}" is unknown or repeated. A link may have: ${VIEW_FIELDS.join(", ")}.`);
  }
}

/** Returns a link to the current view with `changes`. It never has a token. */
export function createLink(changes = {}) {
  const fields = Object.entries({ ...getView(), ...changes }).filter(([, value]) => value);
  return `#${new URLSearchParams(fields)}`;
}

/** Returns the current link without its token. Invalid fields remain, for `checkFragment`. */
export function normalizeLink() {
  const invalidFields = `${new URLSearchParams(listInvalidFields())}`;
  return invalidFields ? `${createLink()}&${invalidFields}` : createLink();
}

/** Returns the row ID that the view's search text is, or null if the text is caption words. Any text
 * could be a string ID, so there `hasRow` decides. */
export async function findSearchedId({ text }, { id_type: idType = "integer" }, hasRow) {
  const isId =
    idType === "string" ? text && new Blob([text]).size <= MAX_ID_BYTES && (await hasRow(text)) : ID_PATTERNS[idType].test(text);
  return isId ? text : null;
}

export function getCardImageColumn(display) {
  return display.thumbnail_column ?? display.image_column;
}

/** Returns one SQL condition for each word or quoted phrase of `text`, which is matched literally. */
function createCaptionConditions(text, column) {
  const terms = text.replace(/[“”„«»]/g, '"').match(/"[^"]*"?|[^\s"]+"?/g) ?? [];
  return terms.map((term) => {
    if (!column) throw new Error("This table declares no caption column. Enter a photo ID or a SQL filter.");
    const pattern = term.replaceAll('"', "").trim().replace(/[!%_]/g, "!$&");
    // Keyboards and captions have both forms of the apostrophe.
    const spellings = new Set([pattern, pattern.replaceAll("’", "'"), pattern.replaceAll("'", "’")]);
    const conditions = [...spellings].map(
      (spelling) => `"${column.replaceAll('"', '""')}" ILIKE '%${spelling.replaceAll("'", "''")}%' ESCAPE '!'`,
    );
    return `(${conditions.join(" OR ")})`;
  });
}

/** Returns the read request for the first page of `view`. */
export function createRequest(view, { display, searchedId: id }) {
  const conditions = id ? [] : createCaptionConditions(view.text, display.caption_column);
  if (view.where) conditions.unshift(conditions.length > 0 ? `(${view.where})` : view.where);
  const selection =
    id ? { ids: [id] } : view.like ? { vector_ids: [view.like], k: RANKED_ROW_COUNT } : { scan: true };
  return {
    ...selection,
    where: conditions.join(" AND ") || undefined,
    columns: [display.caption_column, getCardImageColumn(display), display.rights_column].filter(Boolean),
    limit: PAGE_ROW_COUNT,
  };
}
