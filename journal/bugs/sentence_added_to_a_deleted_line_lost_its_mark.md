# A sentence that was added to a deleted clause joined the one above, unmarked

**How it showed.** A tester attacked [deleted_line_gives_its_style_to_another](deleted_line_gives_its_style_to_another.md). Ann deleted clause 2 while Ben added a sentence to it, which then ended clause 1. Before that fix it had been marked.

**Cause.** That fix has a deleted line take the line feed before it, and nothing marked words that outlived that.

**Fix.** It shares the fix, the cost and the tests of [words_outlive_their_footnote](words_outlive_their_footnote.md). The tester's clause and footnote are now marked.
A new sentence at the end of a deleted plain paragraph joins the plain one above, with no mark. It keeps its words and its style, as it does between any two plain paragraphs.
