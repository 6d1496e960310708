# The layout of a pasted page changed figures and columns in silence

**How it showed.** In an attack on [the harmless styles](unknown_pasted_styles_hide_words.md).

- A 6 that was raised by `top: -0.5em` or `vertical-align` made 106 of 10⁶, and two boxes of fixed width made 1234 of 12 and 34.
- The padding of a highlight made 12 34 of 1234.
- A copy that began in a table's second column had its first row moved to the left. Tables that only a style lays out lost their columns.
- A list that starts below 0, has unknown numerals or draws none was numbered from 1.
- The words of a link to a footnote were dropped, those of a shut dialog came in, and a reversed row of boxes was not noticed.

**Cause.** These styles hide nothing, so they passed as harmless. Any margin or padding, on any side, counted as a gap.

**Fix.** Digits are parted only by a gap of three pixels or more to the left or right. Where two digits meet at the edge of an element that may be raised or boxed, that is reported with its place (`import/html-layout.ts`), and so is each of the other cases.

**Cost.** More notices, as for a table whose first row is a title. Chromium copies the middle of a list without saying where it began, so such items are still numbered from the list's start: the clipboard holds nothing by which to tell. The user is [now told so](middle_of_a_list_is_renumbered.md).

**Test.** Those that begin "a paste", in `web/tests/doubtful-conversion.test.ts`, which failed before the fix.

**Attack.** An engineer who had not written it gave the reader fourteen more fragments of lists, tables and raised or spaced digits. Two [powers were flattened in silence](signed_power_is_flattened.md).
