# Search stalls on a scan with recognised text

**Found by** an independent test of the fixes.

**How it showed.** A scanned bundle of 300 pages with recognised text was searched in 1.4 s. Since scans are looked for, its hits come after 20 s, and it is named as having taken too long, though all its words were read.

**Cause.** `gapIn` asks `mayBeScan` of every page before any word is given, and that has pdf.js decode each picture.

**Test.** The story `stops/search_stalls_on_a_scan_with_recognised_text`.

**Fix.** After five pages, pictures are looked at for one second. A file that takes longer is named as perhaps holding scans, and its hits are shown.
