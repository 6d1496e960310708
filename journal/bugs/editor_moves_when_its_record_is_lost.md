# The editor came back on another port if the record of its address was lost

**How it showed.** By reading, in an attack on [the editor's address](typing_stranded_by_another_port.md). The typing that the browser kept was then never found, and nothing was said.

**Cause.** There was one record, a damaged one read as none, and a failure to write it was ignored.

**Fix.** It is kept twice, and each start mends either copy from the other. If what is left cannot be read, `up` asks for `--api`. If the disk takes neither, it says which address to give next time.

**Cost.** One more small file. A home from which both files have been removed is taken for one that never had an editor.

**Test.** `editor_address::a_home_keeps_its_editors_port_or_refuses_to_start`. No test covers the full disk.
