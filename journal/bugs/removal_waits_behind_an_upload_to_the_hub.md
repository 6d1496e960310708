# A removal waited behind an upload to the hub

**Found by** an independent test of the core.

**How it showed.** Ann was leaving an import at 400 kbit/s. She removed Mal, waited ten seconds and quit in order. The removal was not at the hub, and Mal collected a colleague's next text. The same was seen beside a download that had already begun.

**Cause.** A visit has one request under way at a time, and all of a laptop's dossiers took turns on one connection.

**Fix.** When the user changes permissions, a fetch or a post of work has half a second to end. It is then dropped, and the visit begins again with the removal. If another dossier holds the connection, the short requests take a second one.

**Cost.** The dropped request, of up to a few megabytes, is made again.

**Test.** The story of this name. `removal_waits_behind_another_dossiers_upload` has two dossiers.

That one still failed now and then, for [another cause](removal_is_starved_by_another_dossiers_upload.md).
