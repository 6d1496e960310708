# A moved clause left its second paragraph

**How it showed.** The tenant's exception became the landlord's.

**Who found it.** An independent test of the editor.

**Cause.** A paragraph that is set in had no depth.

**Fix.** It lies between its clause and the sub-clauses.

**Cost.** None.

**Test.** The story of this name, and `web/tests/keys.test.ts`.
