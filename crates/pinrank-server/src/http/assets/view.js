// A view is what the page shows. It is stored in the URL's fragment, so that Back, a reload and a
// shared link all show it again.

const PAGE_ROW_COUNT = 48;
const RANKED_ROW_COUNT = 10 * PAGE_ROW_COUNT;
/** `like` is the row that ranks the others, and `photo` the row that is open. */
const VIEW_FIELDS = ["table", "text", "where", "like", "photo"];

/** Returns the current view. An absent field is the empty string. */
export function getView() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  return Object.fromEntries(VIEW_FIELDS.map((name) => [name, parameters.get(name) ?? ""]));
}

/** Returns a link to the current view with `changes`. It never has a token. */
export function createLink(changes = {}) {
  const fields = Object.entries({ ...getView(), ...changes }).filter(([, value]) => value);
  return `#${new URLSearchParams(fields)}`;
}

/** Returns the row ID that the view's search text is, or null if the text is caption words. */
export function getSearchedId({ text }) {
  return /^-?\d+$/.test(text) ? text : null;
}

/** Chooses the columns that a card shows. Each may be undefined. */
export function chooseColumns({ columns, blob_columns: blobColumns }) {
  const names = columns.filter(({ type }) => /^(Large)?Utf8$/.test(type)).map(({ name }) => name);
  const findName = (pattern) => names.find((name) => pattern.test(name));
  const rights =
    findName(/(rights?|licen[cs](e|ing)).?(status|state)$/i) ?? findName(/^(rights|licen[cs]e)(.?type)?$/i);
  const caption = findName(/caption/i) ?? findName(/title|description/i) ?? names.find((name) => name !== rights);
  return { caption, rights, image: blobColumns[0] };
}

/** Returns one SQL condition for each word or quoted phrase of `text`, which is matched literally. */
function createCaptionConditions(text, column) {
  return (text.match(/"[^"]+"|\S+/g) ?? []).map((term) => {
    if (!column) throw new Error("This table has no text column to search. Enter a photo ID.");
    const pattern = term.replace(/^"(.+)"$/, "$1").replace(/[!%_]/g, "!$&").replaceAll("'", "''");
    return `"${column.replaceAll('"', '""')}" ILIKE '%${pattern}%' ESCAPE '!'`;
  });
}

/** Returns the read request for the first page of `view`. */
export function createRequest(view, description) {
  const [columns, id] = [chooseColumns(description), getSearchedId(view)];
  const conditions = id ? [] : createCaptionConditions(view.text, columns.caption);
  if (view.where) conditions.unshift(conditions.length > 0 ? `(${view.where})` : view.where);
  const selection =
    id ? { ids: [id] } : view.like ? { vector_ids: [view.like], k: RANKED_ROW_COUNT } : { scan: true };
  return {
    ...selection,
    where: conditions.join(" AND ") || undefined,
    columns: Object.values(columns).filter(Boolean),
    limit: PAGE_ROW_COUNT,
  };
}
