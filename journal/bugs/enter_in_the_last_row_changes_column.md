# Enter in the last row changed column

**How it showed.** The next figure landed under the first heading.

**Who found it.** An independent test of the editor.

**Cause.** It shared Tab's way of adding a row.

**Fix.** It stays in its column.

**Cost.** None.

**Test.** The story of this name.
