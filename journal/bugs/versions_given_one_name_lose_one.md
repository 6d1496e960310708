# One of two versions with the same name vanished

**How it showed.** The test "given one name".

**Cause.** A name was a setting with one value in force.

**Fix.** A naming stands until a setting of that name replaces that very edit. A name is taken away by the version's id, or by the name if only one has it.

**Cost.** No bytes change, but a naming that had lost to another is now listed again.

**Test.** That test, in `web/tests/faithful-editing.test.ts`, which failed before the fix.

**Attack.** A second engineer ran the test on 27b17ac, where it fails, and tried nothing more.
