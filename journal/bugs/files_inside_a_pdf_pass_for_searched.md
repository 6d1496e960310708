# Files inside a PDF passed for searched

**How it showed.** Nothing was found in a portfolio or an XFA form, and neither was named.

**Who found it.** An independent test of the editor.

**Cause.** Only pages were looked at.

**Fix.** A PDF with attached or pinned files, or with such a form, is named.

**Cost.** They are still not read.

**Test.** The story `wrong/files_inside_a_pdf_pass_for_searched`.
