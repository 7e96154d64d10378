// A view is what the page shows. It is stored in the URL's fragment, so that Back, a reload and a
// shared link all show it again.

/** `like` is the row that ranks the others, and `photo` the row that is open. */
const VIEW_FIELDS = ["table", "text", "where", "like", "group_by", "group_size", "photo"];
/** The changes that end a ranking. */
export const UNRANKED_FIELDS = { like: "", group_by: "", group_size: "" };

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
