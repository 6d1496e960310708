# A paste lost words that its style sheet hid and their own style showed

**How it showed.** In an attack on [the reading of style sheets](styles_and_layout_change_imported_words.md). "We will not pay 106" came in without "will not", and with the 6 raised. Nothing was reported.

**Cause.** Every rule that matched an element was heeded, even one that a more particular rule overrode.

**Fix.** Only the first value of each property is kept, and any that is marked important (`import/html-sheet.ts`).

**Cost.** Between two classes of one element, the order of its attribute decides, and not that of the sheet.

**Test.** "a rule of its style sheet that is overridden", in `web/tests/unusual-conversion.test.ts`, which failed before the fix.

**Attack.** A second engineer broke it with two declarations in one style, with two classes and with an id. [The ranking was rewritten](pastes_from_office_programs_change_words.md), which ends the cost above.
