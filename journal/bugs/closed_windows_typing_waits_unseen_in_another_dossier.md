# A closed window's typing waited until its dossier was opened

**How it showed.** Another window was open on another dossier, and neither saved the typing nor spoke of it.

**Who found it.** An independent test of the editor.

**Cause.** Kept typing did not name its dossier, so only the one on screen was searched.

**Fix.** It names its dossier. Every window saves what is abandoned elsewhere, if its user may write there.

**Cost.** While such typing waits, each window asks for that dossier's status every 3 s. What b38d5bc3 kept still waits for its dossier to be opened.

**Test.** The story of this name.
