# The cosine of identical vectors

## Problem

The score was `dot(q, x) / (sqrt(dot(q, q)) * sqrt(dot(x, x)))`. For identical vectors that is `s / sqrt(s)²`, and
`sqrt(s)²` is often not `s`. So `min_score=1.0` missed duplicates.

## Options

The figures are for 100,000 normal vectors of 128 dimensions, in NumPy.

| Option | Identical vectors | Verdict |
| --- | --- | --- |
| Two square roots | 24% below 1, 24% above | The fault |
| The same with a clamp | 24% below 1 | Still misses them |
| Return 1 if the components are equal | All 1 | A second pass over each row, and a special case in every oracle |
| One square root of the product | All 1 | Not enough: 53% of the vectors score above 1 against 3 times themselves |
| **One square root and a clamp** | All 1 | Chosen |

In binary floating point, `sqrt(s * s)` rounds to `s` unless the product overflows or underflows. A squared norm
of `float32` components lies between 2⁻²⁹⁸ and 2²⁶⁸, so it does neither in `float64`. Each row still takes one square root
and one division, which IEEE 754 rounds equally on every CPU.

The bounds' proof counts the distance between the score and the true cosine. The new formula has no more
roundings, and the clamp only moves a score towards the true cosine, so no bound changes.

## Cost

The scores of 31% of unrelated pairs change, by at most 3 units in the last place. Scaled copies are not covered: 28% of the
vectors score just below 1 against 3 times themselves.
