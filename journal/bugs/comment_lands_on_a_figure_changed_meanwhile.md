# A comment landed on a figure that had changed meanwhile

**How it showed.** Her box quoted 400, and "I approve this figure" was saved on a colleague's 900.

**Who found it.** An independent test of the editor.

**Cause.** The range followed his edit, and the quotation did not.

**Fix.** If the words differ from the quotation, the box shows the new ones and asks her to send it again.

**Cost.** One more press, in that case.

**Test.** The story of this name.
