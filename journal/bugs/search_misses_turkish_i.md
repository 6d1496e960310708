# Search missed the Turkish ı

**How it showed.** YILMAZ did not find Yılmaz.

**Who found it.** An independent test of the editor.

**Cause.** Letters were only lowered.

**Fix.** They are raised first, so those that share a capital are one.

**Test.** The story `wrong/search_misses_turkish_i`, and `spelling-conversion.test.ts`.
