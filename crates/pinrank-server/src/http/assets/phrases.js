// Finds the spellings that captions have for a quoted phrase. `ILIKE` folds no accents, and `match` knows no order.

/** Equates the letters that differ only in case, accents, strokes or Unicode form. */
const collator = new Intl.Collator("en", { sensitivity: "base" });

/** The result has the length of `text`. */
const foldApostrophes = (text) => text.replace(/[’ʼʻ]/g, "'");

/** Returns the start and the end of each word of `text`. */
function listWordRanges(text) {
  const words = foldApostrophes(text).matchAll(/[\p{L}\p{N}][\p{L}\p{N}\p{M}]*/gu);
  return Array.from(words, (word) => [word.index, word.index + word[0].length]);
}

export function hasWord(text) {
  return listWordRanges(text).length > 0;
}

/** Lists the spellings of `phrase` that need no look at the captions. */
export function listTypedSpellings(phrase) {
  // Keyboards and captions have both forms of the apostrophe.
  const spellings = [phrase, phrase.replaceAll("’", "'"), phrase.replaceAll("'", "’")];
  return spellings.flatMap((spelling) => [spelling, spelling.normalize("NFC"), spelling.normalize("NFD")]);
}

/** Lists `phrase` with its words as each of `captions` spells them, where a caption has them in that order. */
export function findSpellings(phrase, captions) {
  const words = listWordRanges(phrase);
  const [start, end] = [words[0][0], words.at(-1)[1]];
  const expected = foldApostrophes(phrase.slice(start, end));
  return captions.flatMap((caption) => {
    const ranges = listWordRanges(caption);
    const candidates = ranges.slice(words.length - 1).map(([, lastEnd], index) => caption.slice(ranges[index][0], lastEnd));
    const matches = candidates.filter((candidate) => collator.compare(foldApostrophes(candidate), expected) === 0);
    return matches.map((match) => phrase.slice(0, start) + match + phrase.slice(end));
  });
}
