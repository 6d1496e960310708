# A short key got no message

**How it showed.** An independent test of the editor, in `wrong/short_key_gets_no_message_in_the_editor`.

**Cause.** *Replace a lost key* treated a malformed key as an empty field.

**Fix.** It says what a key looks like.

**Cost.** None.

**Test.** The story.
