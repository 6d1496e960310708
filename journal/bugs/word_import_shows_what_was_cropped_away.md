# A Word import showed what had been cropped away

**How it showed.** A screenshot with a source's name cropped off came in whole, for every member.

**Who found it.** An independent test of folders and Word files.

**Cause.** Word keeps the whole file, and the crop was never read.

**Fix.** Crops, mirroring and turns, in DrawingML and VML, are applied to the pixels before anything is attached (`framing.ts`). A picture with any effect or outline that is not known to be harmless is left out and reported, as is a hidden one.
Stretching hides nothing, and is only reported. Storing the crop as a style would have handed every member the rest.

**Cost.** A cropped or turned picture is encoded again, and loses its metadata. One whose brightness or colour was changed in Word must be pasted as a screenshot.

**Test.** `word-pictures.test.ts` and `picture-conversion.test.ts`, and the story `wrong/word_import_turns_a_picture_back`. Word itself was not at hand.
