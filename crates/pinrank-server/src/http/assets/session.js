// The token of this tab. It is valid only in the epoch in which it was entered, and "Sign out" starts
// a new epoch for all tabs. So a tab that was closed, frozen or on another page is signed out too.

const EPOCH_KEY = "epoch";

export function getEpoch() {
  return localStorage.getItem(EPOCH_KEY) ?? "";
}

export function startEpoch() {
  localStorage.setItem(EPOCH_KEY, crypto.getRandomValues(new Uint32Array(2)).join("-"));
}

/** Returns whether this tab holds a token from before the last "Sign out" in any tab. */
export function hasOutdatedToken() {
  return "token" in sessionStorage && sessionStorage.epoch !== getEpoch();
}

export function getToken() {
  return hasOutdatedToken() ? undefined : sessionStorage.token;
}

export function storeToken(token) {
  Object.assign(sessionStorage, { token, epoch: getEpoch() });
}

export function deleteToken() {
  sessionStorage.clear();
}
