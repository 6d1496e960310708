# A comment was typed over the figure that it was about

**How it showed.** With one comment begun, Ctrl+Alt+M on other words left the focus in the text. So did the shortcut with the panel closed over the same words, or with nothing selected, and for a frame in any case.

**Cause.** The box took the focus only when it first appeared, and only after the next paint.

**Fix.** The text gives up the focus in the key's own handler, and the box takes it before the next key. Whatever hands the focus back after a wait, such as a saved comment, a choice or a picture, leaves it in any other field.

**Test.** `comments.test.ts`, and the story `lost/comment_shortcut_types_over_a_figure`.
