# Twelve small faults of the web page

**Found by** an independent model that used the page in Chromium.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A quoted phrase needed the caption's exact accents and Unicode form | It is an `ILIKE` | See below |
| A lone `"` matched every caption | It was an empty phrase | Quotes around nothing are symbols |
| A change of the group fields erased typed text, and lost the click on Search | The new view lacked that text, and the fields follow the view | The change includes the typed text |
| A ranking could omit the picked photo | Ties, groups, filters and the `dot` metric can rank it lower or exclude it | If the first page lacks it, it is read from the same version, and shown above the ranking |
| A ranking did not name its vector column | | The summary names it. With several columns the request does too, so the two agree |
| A ranking by a removed photo showed `NOT_FOUND: vector_ids` | | After `NOT_FOUND` the page looks the photo up, and explains its absence |
| The history showed token IDs, and times without a zone | | It shows `token_name`, and the browser's zone |
| Remedies had backticks and an unexplained `ID` | They are written for a terminal | Commands are `code` elements, and a placeholder is explained. It is not filled in: one remedy can cover several nodes, and its command can be destructive |
| A thumbnail and an image did not replace each other | A card read one column, and a failed image had no successor | Both are read, and the second is loaded only if the first is null or fails |
| A dropped rights column removed the marks without a notice | `describe_table` omitted the declaration | It returns `omitted_display_fields`, and the page shows a note |
| The first Back after closing a photo did nothing | Closing replaced the photo's entry by a copy of the previous one | An entry that follows its grid is closed with `history.back()` |
| No other node was named when the page's own was down | A failed poll cleared the list | The page keeps the URLs of up to five coordinators, and links to them |

**Phrases.** `ILIKE` folds no accents, and `match` knows no order.

| Option | Result |
| --- | --- |
| `match` of the words, and `ILIKE` with `_` for each letter | Wrong rows: `___ ___` for "red fox" fits "fox, red" |
| One `ILIKE` for each possible spelling | Exponential in the phrase's length |
| Filtering the rows in the browser | Counts, pages and rankings would be wrong |
| A phrase operator on the server | A new predicate, which older nodes lack |
| **Reading the spellings from the captions** | Chosen. One scan returns up to 2,000 captions that `match` the words and lack the typed spelling. The browser's collator finds the phrase in them, and each spelling becomes an `ILIKE` |

So no row is shown without the phrase. With more than 2,000 such captions, or while `match` is refused, a spelling can be missing, and a note says so.
A part of a word is found only with its typed accents.

**Test.** python/tests/http_api/test_page_details.py. `test_cards_load_only_the_declared_thumbnail` now has a thumbnail in both rows, because a row without one loads its image.

**Cost.** One more read for each phrase, and for a ranking whose first page lacks its photo. A card without a thumbnail loads the whole image.
With string IDs, any text that is no ID of the result is still offered as one: only the history could tell them apart, and a read token may not ask it.
