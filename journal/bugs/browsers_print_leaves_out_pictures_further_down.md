# The browser's Print left out pictures further down

**How it showed.** The paper said that a picture on this laptop had not been fetched.

**Who found it.** An independent test of the editor.

**Cause.** A picture was loaded when it was first drawn, and a browser's Print waits for none.

**Fix.** An open document loads all its pictures that are on this laptop.

**Cost.** They are held while it is open.

**Test.** The story `wrong/browsers_print_leaves_out_pictures_further_down`.
