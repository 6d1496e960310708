# An export overwrote a save in the instant before its rename

**Found by** reading the code, and then on the real program.

**How it showed.** With the rename held up, Ann saved her file. The export ended well, and her paragraph was gone. So it was if her editor saved by a rename, or made a file under a new document's name.

**Cause.** The file was looked at, and then replaced. No look can be late enough.

**Fix.** The new file and the old change places in one step, and the old one is looked at again under the passing name. If it has changed, they change back. A file that was absent is named only if it still is.

**Cost.** Each replaced file is read once more. Windows, FAT and most network drives cannot exchange two files, and keep the race for a file that exists. A program that opened the file before, and first writes after that second look, still writes to the old one.

**Test.** The story of this name. It failed before.
