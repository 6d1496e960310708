# A pasted clause was struck out by its neighbour

**How it showed.** A live clause that was pasted above a struck one became struck.

**Who found it.** An independent test of the editor.

**Cause.** A paste with no formatting counted as typing.

**Fix.** Only typing takes striking from beside it (`editor/state.ts`).

**Cost.** Plain text that is pasted among struck words is live.

**Test.** The story of this name, and `web/tests/keys.test.ts`.
