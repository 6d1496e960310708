# A Word export laid a photograph on its side

**How it showed.** An upright photograph from a phone lay sideways, squeezed into an upright frame.

**Who found it.** An independent test of the editor.

**Cause.** The stored pixels went out with the width and height that their Exif gives.

**Fix.** A picture whose Exif turns or mirrors it is drawn afresh, as the browser shows it.

**Cost.** Such a JPEG is encoded once more.

**Test.** The story `wrong/word_export_lays_a_phone_photograph_on_its_side`.
