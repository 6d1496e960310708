# A striking that waited was lost, or hit a colleague's figure

**How it showed.** While her peer was down, he moved one clause and changed a figure in another.

**Who found it.** An independent test of the editor.

**Cause.** Only waiting changes of text were saved on the version where they were made. Formats were moved through his edits.

**Fix.** Waiting formats count too, and a format is never moved onto words that replace its own.

**Cost.** None.

**Test.** The story of this name.
