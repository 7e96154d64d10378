// The reads that answer a view.

import { AuthenticationError, NotFoundError, readRows } from "./api.js";
import { findSpellings, hasWord, listTypedSpellings } from "./phrases.js";

export const PAGE_ROW_COUNT = 48;
const RANKED_ROW_COUNT = 10 * PAGE_ROW_COUNT;
const MAX_ID_BYTES = 256;
/** The page looks for other spellings of a phrase in this many captions. */
const MAX_COMPARED_CAPTION_COUNT = 2000;

const quoteName = (name) => `"${name.replaceAll('"', '""')}"`;
const quoteText = (text) => `'${text.replaceAll("'", "''")}'`;

/** Returns the row ID that `text` denotes, as a reply would have it, or null if it can be none. */
export function parseId(input, { id_type: idType = "integer" }) {
  // Spaces are a part of a string ID.
  if (idType === "string") return input && new TextEncoder().encode(input).length <= MAX_ID_BYTES ? input : null;
  const text = input.trim();
  if (idType === "uuid") return /^[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}$/i.test(text) ? text.toLowerCase() : null;
  return /^-?\d+$/.test(text) && BigInt.asIntN(64, BigInt(text)) === BigInt(text) ? `${BigInt(text)}` : null;
}

/** Lists the columns whose values can form groups. */
export function listGroupColumns({ columns, id_column: idColumn, blob_columns: blobColumns }) {
  const scalars = columns.filter(({ type }) => !/^(\w*List|Struct|Map|Null)/.test(type));
  return scalars.map(({ name }) => name).filter((name) => name !== idColumn && !blobColumns.includes(name));
}

/** Returns the condition that `column` contains one of `spellings`, in any case. */
function createSubstringCondition(spellings, column) {
  const patterns = [...new Set(spellings)].map((spelling) => quoteText(`%${spelling.replace(/[!%_]/g, "!$&")}%`));
  return `(${patterns.map((pattern) => `${quoteName(column)} ILIKE ${pattern} ESCAPE '!'`).join(" OR ")})`;
}

/** Returns the condition that the caption contains `phrase`, with any accents. Adds to `notices` if a spelling may be missing. */
async function createPhraseCondition(phrase, { table, display: { caption_column: column } }, notices, signal) {
  const spellings = listTypedSpellings(phrase);
  if (!hasWord(phrase)) return createSubstringCondition(spellings, column);
  const where = `match(${quoteName(column)}, ${quoteText(phrase)}) AND NOT ${createSubstringCondition(spellings, column)}`;
  const notice = `Captions that have “${phrase}” with other accents may be missing.`;
  try {
    const page = await readRows(table, { scan: true, where, columns: [column], limit: MAX_COMPARED_CAPTION_COUNT }, signal);
    spellings.push(...findSpellings(phrase, page.rows.map((row) => row[column])));
    if (page.next_page_token) notices.push(`${notice} Without the quotes, its words find them.`);
  } catch (error) {
    // `match` is refused until an upgrade is finalized.
    if (signal.aborted || error instanceof AuthenticationError) throw error;
    notices.push(`${notice} ${error.message}`);
  }
  return createSubstringCondition(spellings, column);
}

/** Returns the condition that the caption has all words, quoted phrases and lone symbols of `text`. */
async function createCaptionCondition(text, description, notices, signal) {
  const terms = text.replace(/[“”„«»]/g, '"').match(/"[^"]*"?|[^\s"]+"?/g) ?? [];
  const isWord = (term) => !term.startsWith('"') && /[\p{L}\p{N}]/u.test(term);
  // Quotes around nothing are symbols themselves.
  const phrases = terms.filter((term) => !isWord(term)).map((term) => term.replaceAll('"', "").trim() || term.trim());
  const conditions = await Promise.all(phrases.map((phrase) => createPhraseCondition(phrase, description, notices, signal)));
  const column = quoteName(description.display.caption_column);
  if (terms.some(isWord)) conditions.push(`match(${column}, ${quoteText(terms.filter(isWord).join(" "))})`);
  return conditions.join(" AND ");
}

/** Returns the condition that `text` is a row's ID or is in its caption. */
async function createTextCondition(text, description, notices, signal) {
  const id = parseId(text, description);
  const alternatives = [
    id !== null && `${quoteName(description.id_column)} = ${quoteText(id)}`,
    description.display.caption_column && (await createCaptionCondition(text, description, notices, signal)),
  ].filter(Boolean);
  if (alternatives.length === 0) throw new Error("This table declares no caption column. Enter a photo ID or a SQL filter.");
  return alternatives.join(" OR ");
}

async function createFilter({ text, where }, description, notices, signal) {
  if (!text.trim()) return where || undefined;
  const condition = await createTextCondition(text, description, notices, signal);
  if (!where) return condition;
  // The error of `where` alone has a position in the text that the user typed.
  await readRows(description.table, { ids: [], where, columns: [] }, signal);
  // The line break ends a comment.
  return `(${where}\n) AND (${condition})`;
}

/** Returns the first page of a ranking. It has a `pickedRow` if the row `like` is not on that page. */
async function readRanking(like, request, description, signal) {
  const { table, id_column: idColumn, vector_column: column, vector_columns: vectorColumns } = description;
  const readPickedRow = async (version) => (await readRows(table, { ids: [like], columns: request.columns, version }, signal)).rows[0];
  // The summary names the column, so a concurrent change of the default must not apply.
  const ranking = { vector_ids: [like], k: RANKED_ROW_COUNT, vector_column: vectorColumns.length > 1 ? column : undefined };
  const page = await readRows(table, { ...request, ...ranking }, signal).catch(async (error) => {
    if (!(error instanceof NotFoundError) || (await readPickedRow())) throw error;
    throw new Error(`The table has no photo ${like} to rank by. It may have been deleted or taken down. Stop the ranking to search without it.`);
  });
  const id = parseId(like, description);
  return page.rows.some((row) => row[idColumn] === id) ? page : { ...page, pickedRow: await readPickedRow(page.version) };
}

/** Returns the first `rowCount` rows of `view`. Unless they are ranked, the row with the searched ID precedes them. */
export async function readFirstPage(view, description, rowCount, signal) {
  const { table, display, id_column: idColumn } = description;
  const names = [display.caption_column, display.thumbnail_column, display.image_column, display.rights_column, view.group_by];
  const [columns, notices] = [[...new Set(names)].filter(Boolean), []];
  const request = {
    group_by: view.group_by || undefined,
    // The node refuses any other text.
    group_size: /^\d+$/.test(view.group_size) ? Number(view.group_size) : view.group_size || undefined,
    where: await createFilter(view, description, notices, signal),
    columns,
    limit: rowCount,
  };
  const reply = view.like ? readRanking(view.like, request, description, signal) : readRows(table, { ...request, scan: true }, signal);
  const [page, id] = [{ ...(await reply), notices }, parseId(view.text, description)];
  if (id === null) return page;
  let rows = page.rows.filter((row) => row[idColumn] === id);
  if (rows.length === 0 && page.next_page_token) {
    const lookup = { ids: [id], where: view.where || undefined, columns, version: page.version };
    ({ rows } = await readRows(table, lookup, signal));
  }
  return { ...page, isIdAbsent: rows.length === 0, rows: view.like ? page.rows : [...rows, ...page.rows] };
}
