# Typographic quotes found no photo

**Found by** an independent model that used the page in Chromium.

**Symptom.** “red fox”, or a phrase without its closing quote, gave 0 photos.

**Cause.** The quote marks became part of the words.

**Fix.** Typographic quotes count as quotes, an open phrase runs to the end, and both apostrophes match each other.

**Test.** `test_typographic_and_unclosed_quotes_find_the_caption`.

**Cost.** A word with an apostrophe takes two conditions.
