# The page shows declared columns, and signs out every tab

## Columns

**Problem.** The page of 0.2.0 chose its caption, image and rights from column names, and judged rights from words in their values.
The rights guess had been fixed four times ([one](bugs/page-wrong-rights-column.md), [another](bugs/page-rights-marks.md)), and an independent model
still got a green mark beside a true `rights_revoked`, and a red one for "Embargo lifted 2020". Cards loaded the full images beside
a `thumbnail` column: 258 MB for one page.

**Rule.** A card is usable if the declared rights column equals a declared value. Without a declaration it has no mark.

| Option | Verdict |
| --- | --- |
| Keep the guess for tables without a declaration | Keeps the wrong green mark as the default |
| Show a table's only blob column undeclared | No guess, but loads full images unasked. The page names the command instead |
| A SQL predicate for "usable" | Covers several columns, but a read cannot return a predicate's value, so each page would need a second read. A table with several rights columns must combine them in one |
| Store it in the Arrow schema's metadata | It would be versioned for free, but a restore would silently bring back an older list of usable values, and every reader of 0.2.0 would have to keep it |
| A catalog key beside the table's state | Chosen. A drop deletes it with the table's prefix |

The declaration names columns, and only `add_columns` and `restore_version` change those. Rather than rewrite it in these commits, the
check that `set_display` uses runs again on every description, and omits what does not fit that version. A column that is removed and
added again with the same name and a fitting type is therefore declared again.

Nodes of 0.2.0 would ignore the key, but their page would keep guessing and their descriptions would omit it from an export. So
`set_display` requires the format level.

## Sign out

**Problem.** `window.open` without `noopener` copies `sessionStorage`, so the tab of a blob kept an admin token after "Sign out".

`noopener` closes that route, but not a duplicated tab or a second sign-in. A `BroadcastChannel` message misses a tab that is on another
page, frozen or reopened later. The token in `localStorage` would have one copy, but would outlive the browser. So each tab keeps its token with the
*epoch* from `localStorage`, and "Sign out" replaces the epoch. An open tab gets the storage event, and any other deletes its token when it next shows the page.
History entries carry the epoch too, so Back does not restore the previous user's search.

The token is not revoked, because other people may share it. The browser's own history list still has the URLs.
