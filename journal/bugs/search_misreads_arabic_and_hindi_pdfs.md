# Search misread Arabic and Hindi PDFs

**How it showed.** Arabic was read backwards, joined letters were NULs, and no file was named.

**Who found it.** An independent test of the editor.

**Cause.** Pieces were joined in the order of painting, and untold letters were not counted.

**Fix.** Right-to-left lines are put in order by position. A PDF is named if it has untold letters, or a script whose letters are painted out of order.

**Cost.** Every Arabic or South Asian PDF is named, since pdf.js does not say where its ligatures were.

**Test.** The story `wrong/search_misreads_arabic_and_hindi_pdfs`.
