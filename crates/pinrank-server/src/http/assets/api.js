// Requests to the coordinator that served the page, with the token of this tab.

import { getToken } from "./session.js";

const TIMEOUT_SECONDS = 15;

/** An error whose remedy is to sign in again. */
export class AuthenticationError extends Error {}

/** The error of a request that the token's role or tables exclude. */
export class PermissionError extends Error {}

/** The error of a request for a table or a row that does not exist. */
export class NotFoundError extends Error {}

/** The error of a page whose snapshot is no longer leased. */
export class ExpiryError extends Error {}

/** Posts `body` and returns the reply. If `signal` aborts, it throws even if a reply has arrived. */
async function postJson(path, body, signal) {
  const token = getToken();
  if (!token) throw new AuthenticationError("Sign in to continue.");
  // `fetch` throws on a header with other characters, and no token has any.
  if (!/^[!-~]+$/.test(token)) {
    throw new AuthenticationError("A token has only ASCII letters, digits and punctuation.");
  }
  const timeout = new AbortController();
  const timeoutError = new Error(`The node did not answer within ${TIMEOUT_SECONDS} s.`);
  const timer = setTimeout(() => timeout.abort(timeoutError), TIMEOUT_SECONDS * 1000);
  try {
    const response = await fetch(`v1/${path}`, {
      method: "POST",
      headers: { authorization: `Bearer ${token}`, "content-type": "application/json" },
      body: JSON.stringify(body),
      signal: AbortSignal.any([signal, timeout.signal]),
    });
    if (!response.headers.get("content-type")?.startsWith("application/json")) {
      throw new Error(`The node or a proxy answered with HTTP status ${response.status} and no JSON.`);
    }
    const result = await response.json();
    signal.throwIfAborted();
    if (response.status === 401) throw new AuthenticationError(result.message);
    if (response.status === 403) throw new PermissionError(result.message);
    if (response.status === 404) throw new NotFoundError(result.message);
    if (response.status === 410) throw new ExpiryError("This result has expired. Search again.");
    if (!response.ok) throw new Error(result.message);
    return result;
  } catch (error) {
    // `fetch` reports every network failure as a `TypeError`.
    throw error instanceof TypeError ? new Error("The node cannot be reached.") : error;
  } finally {
    clearTimeout(timer);
  }
}

export function callAction(action, body, signal) {
  return postJson(`actions/${action}`, body, signal);
}

/** A coordinator of an earlier release, behind the same load balancer, omits the fields that it lacks. */
export async function describeTable(table, signal) {
  const display = { caption_column: null, thumbnail_column: null, image_column: null, rights_column: null };
  return { display, omitted_display_fields: [], vector_columns: [], ...(await callAction("describe_table", { table }, signal)) };
}

/** Returns all recorded writes of one row, and the version from which writes are recorded. */
export async function readHistory(table, id, signal) {
  const writes = [];
  let page = {};
  do {
    page = await callAction("list_history", { table, ids: [id], page_token: page.next_page_token }, signal);
    writes.push(...page.writes);
  } while (page.next_page_token);
  return { writes, firstVersion: page.first_version };
}

export function readRows(table, request, signal) {
  return postJson(`tables/${encodeURIComponent(table)}/search`, request, signal);
}
