"""Search misses a word that has Arabic or Hebrew points, a letter with a stroke, or a hyphen or apostrophe of a kind that it does not list.

Promise: 55 (the guide: "whatever their case, accents, ligatures and kinds of space or hyphen").
Right result: each word is found by its plain spelling.
Cause: tideline editor/search.rs:152-179 and web/src/words.ts:75-80 ignore only the accents U+0300 to U+036F, and have short lists of the rest.
Fails with: an Arabic lengthening stroke
Known issue: Search
"""
from office import *
from texts import *
from clients import *

SPELLINGS = {
    "Arabic vowel signs": ("مُحَمَّد", "محمد"),
    "an Arabic lengthening stroke": ("العقـــد", "العقد"),
    "Hebrew points": ("שָׁלוֹם", "שלום"),
    "the Hebrew hyphen": ("תל\u05beאביב", "תל-אביב"),
    "the Maltese H": ("Ħamrun", "Hamrun"),
    "the Icelandic eth": ("Guðrún", "Gudrun"),
    "the letter apostrophe": ("Мар\u02bcяна", "Мар'яна"),
    "a variation selector": ("葛\U000e0100城", "葛城"),
}


def story():
    (ann,) = team("\n".join(written for written, _ in SPELLINGS.values()))
    apart(ann)
    missed = [kind for kind, (written, plain) in SPELLINGS.items() if not search(ann, plain if FAULT else written)]
    if missed:
        yield "nothing is found past " + ", ".join(missed)


tell(story)
