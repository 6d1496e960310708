# A PDF with a blank first line was no PDF

**How it showed.** It was neither shown nor searched.

**Who found it.** An independent test of the editor.

**Cause.** The signature had to be at the first byte.

**Fix.** White space or a byte order mark may come before it.

**Test.** The story `wrong/pdf_with_a_blank_first_line_is_no_pdf`.
