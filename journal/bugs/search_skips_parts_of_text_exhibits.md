# Search skipped parts of text exhibits

**How it showed.** A note lost its line "Message:", and a mailbox all but its first message.

**Who found it.** An independent test of the editor.

**Cause.** Both were read as one e-mail.

**Fix.** A mailbox is read message by message, and a note with no MIME fields keeps its whole heading.

**Test.** The story `wrong/search_skips_parts_of_text_exhibits`.
