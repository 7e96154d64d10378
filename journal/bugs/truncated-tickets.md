# A truncated ticket or page token gave a short result

**Found by** an independent model that tested the interfaces. A ticket that was cut after a query vector returned the rows of the
remaining queries, with status OK. Tickets were also not UTF-8. No release had either bug.

**Cause.** The vectors followed the JSON in binary, and their count came from the remaining length.

**Fix.** A ticket is one JSON object, with the vectors in a string. A page token has that string first, and ends with the base64 of the
object. So no prefix of either parses.

**Test.** `test_truncated_tickets_and_page_tokens_are_refused` tries every length.

**Cost.** A ticket takes 5.4 bytes for each component instead of 4.
