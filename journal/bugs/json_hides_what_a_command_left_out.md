# `--json` hid what a command left out

**Found by** an independent test of the clients.

**How it showed.** `export` said nothing of a collision, and `import` nothing of a file that it left out.

**Cause.** `Console::warn` printed nothing under `--json`.

**Fix.** Every note goes to standard error as `{"note"}`, by the code that prints warnings and errors. `cat` still prints the text itself, as its interface says.

**Cost.** A program that reads an error from standard error must take the last line, as it already had to on a damaged home.

**Test.** `testing/stories/run wrong/json_hides_what_a_command_left_out`
