# A rival choice misquoted a kept figure

**Who found it.** An independent test of moved clauses.

**How it showed.** Ann kept 1400 in a moved clause while Ben chose his 1900. The next card gave her 100.

**Cause.** Her choice cleared his stray digit, so she was quoted as someone who had deleted that digit's source.

**Fix.** Whoever has chosen in a sentence is quoted as they saw that sentence.

**Cost.** None known.

**Test.** The story `wrong/rival_choice_misquotes_a_kept_figure`.
