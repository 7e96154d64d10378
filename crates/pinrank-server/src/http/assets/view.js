// A view is what the page shows. It is stored in the URL's fragment, so that Back, a reload and a
// shared link all show it again.

const PAGE_ROW_COUNT = 48;
const RANKED_ROW_COUNT = 10 * PAGE_ROW_COUNT;
/** `like` is the row that ranks the others, and `photo` the row that is open. */
const VIEW_FIELDS = ["table", "text", "where", "like", "photo"];
/** Patterns of column names, best first. */
const RIGHTS_PATTERNS = [/^(rights?|licen[cs](e|ing))(status|state)$/, /^(rights|licen[cs]e)(type)?$/];
const POSSIBLE_RIGHTS_PATTERN = /(rights?|licen[cs](e|ing))(status|state)$/;
const RELATED_RIGHTS_PATTERN = /(?<!copy)rights|licen[cs]/;
const CURRENT_RIGHTS_PATTERN = /^(?!copyrights?stat|previous|(prev|prior|former|old)(right|licen))/;
const CAPTION_PATTERNS = [/^caption$/, /caption(s|text|en)?$/, /^(image|photo)?(title|description|headline)$/];
const IMAGE_PATTERNS = [/^(image|photo|picture)$/, /^(image|photo|picture)(bytes|data|file)$/, /(image|photo|picture|thumbnail|preview|jpe?g)$/];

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

/** Returns the `names` that match `pattern`, apart from case and separators. */
function filterNames(names, pattern) {
  return names.filter((name) => pattern.test(name.toLowerCase().replace(/[\s_.-]/g, "")));
}

export function isRightsStatus(name) {
  return filterNames([name], POSSIBLE_RIGHTS_PATTERN).length > 0;
}

/** Returns the `names` that match the first of `patterns` that matches any. */
function findBestNames(names, patterns) {
  return patterns.map((pattern) => filterNames(names, pattern)).find((matches) => matches.length > 0) ?? [];
}

/**
 * Chooses the columns that a card shows; `caption` and `image` may be undefined. Only `rights` can
 * mark a photo as usable, and only if `hasExactRights`. `secondaryRights` can only deny that.
 */
export function chooseColumns({ columns, blob_columns: blobColumns }) {
  const names = columns.map(({ name }) => name).filter((name) => !blobColumns.includes(name));
  const textNames = columns.filter(({ type }) => /^(Large)?Utf8$/.test(type)).map(({ name }) => name);
  const exactRights = findBestNames(names, RIGHTS_PATTERNS);
  const possibleRights = filterNames(names, POSSIBLE_RIGHTS_PATTERN);
  const currentRights = filterNames(possibleRights, CURRENT_RIGHTS_PATTERN);
  const candidates = [...filterNames(names, RIGHTS_PATTERNS[1]), ...currentRights];
  // A column such as `license_type` does not outrank one such as `usage_rights_status`.
  const rights = [filterNames(names, RIGHTS_PATTERNS[0]), candidates].find((list) => list.length > 0) ?? possibleRights;
  const relatedRights = filterNames(filterNames(textNames, RELATED_RIGHTS_PATTERN), CURRENT_RIGHTS_PATTERN);
  return {
    caption: findBestNames(textNames, CAPTION_PATTERNS)[0],
    image: findBestNames(blobColumns, IMAGE_PATTERNS)[0] ?? blobColumns[0],
    rights,
    secondaryRights: [...new Set([...candidates, ...relatedRights])].filter((name) => !rights.includes(name)),
    hasExactRights: exactRights.length === 1,
  };
}

/** Returns one SQL condition for each word or quoted phrase of `text`, which is matched literally. */
function createCaptionConditions(text, column) {
  const terms = text.replace(/[“”„«»]/g, '"').match(/"[^"]*"?|[^\s"]+"?/g) ?? [];
  return terms.map((term) => {
    if (!column) throw new Error("This table has no caption column. Enter a photo ID or a SQL filter.");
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
export function createRequest(view, description) {
  const [columns, id] = [chooseColumns(description), getSearchedId(view)];
  const conditions = id ? [] : createCaptionConditions(view.text, columns.caption);
  if (view.where) conditions.unshift(conditions.length > 0 ? `(${view.where})` : view.where);
  const selection =
    id ? { ids: [id] } : view.like ? { vector_ids: [view.like], k: RANKED_ROW_COUNT } : { scan: true };
  return {
    ...selection,
    where: conditions.join(" AND ") || undefined,
    columns: [columns.caption, columns.image, ...columns.rights, ...columns.secondaryRights].filter(Boolean),
    limit: PAGE_ROW_COUNT,
  };
}
