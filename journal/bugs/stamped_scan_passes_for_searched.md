# A stamped scan passed for searched

**How it showed.** Search said "0 results" and named no file.

**Who found it.** An independent test of the editor.

**Cause.** Any character on a page counted as all its text.

**Fix.** A PDF is named if pictures fill a tenth of a page and no scanner has recognised its words.

**Cost.** Pages of a PDF with pictures are gone through twice, within the same 20 seconds.

**Test.** The story `wrong/stamped_scan_passes_for_searched`.
