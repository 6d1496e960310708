# A paste lost words that its style sheet hid and their own style showed

**How it showed.** In an attack on [the reading of style sheets](styles_and_layout_change_imported_words.md). "We will not pay 106" came in without "will not", and with the 6 raised. Nothing was reported.

**Cause.** Every rule that matched an element was heeded, even one that a more particular rule overrode.

**Fix.** Only the first value of each property is kept, and any that is marked important (`import/html-sheet.ts`).

**Cost.** Between two classes of one element, the order of its attribute decides, and not that of the sheet.

**Test.** "a rule of its style sheet that is overridden", in `web/tests/unusual-conversion.test.ts`, which failed before the fix.

**Attack.** Nobody but its author has tried to break this fix.
