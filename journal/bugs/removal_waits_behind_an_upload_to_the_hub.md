# A removal waits behind an upload to the hub

**How it showed.** Ann was leaving an import at 400 kbit/s. She removed Mal, waited ten seconds and quit in order. The removal was not at the hub, and Mal collected a colleague's next text.
The same was seen once beside a download at 500 kbit/s that had already begun. An independent test of the core found it.

**Cause.** A visit has one request under way at a time, so nothing overtakes a long one.

**Not fixed.** The story is `access/removal_waits_behind_an_upload_to_the_hub`.
