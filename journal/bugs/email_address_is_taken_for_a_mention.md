# An e-mail address was taken for a mention

**How it showed.** "press@cat.com" told Cat that she was mentioned.

**Who found it.** An independent test of the editor.

**Cause.** Every `@` counted.

**Fix.** One that follows a letter or a digit does not (`editor/mentions.rs`, which has a test).

**Cost.** None.

**Test.** The story of this name.
