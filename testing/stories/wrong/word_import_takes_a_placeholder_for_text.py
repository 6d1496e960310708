"""A fixed bug. It was this: a Word import takes the grey prompt of a form's empty field for the document's own words, and says nothing.

The field for the rent has not been filled in, and shows its example, "1,000 pounds". With CONTROL=1 someone has typed that into it.

Right result: the prompt is left out, or the import says where one has become text.
Needs: chromium
"""
from office import *
from browser import Page, run_of, word_file


def story():
    ann, page = founder("Ann"), Page()
    flag, style = ("<w:showingPlcHdr/>", '<w:rPr><w:rStyle w:val="PlaceholderText"/></w:rPr>') if FAULT else ("", "")
    field = f"<w:sdt><w:sdtPr>{flag}<w:text/></w:sdtPr><w:sdtContent><w:r>{style}<w:t>1,000 pounds</w:t></w:r></w:sdtContent></w:sdt>"
    said = page.bring_in(ann, "lease.docx", word_file(f"<w:p>{run_of('The rent is ')}{field}{run_of(' a month.')}</w:p>"))
    text = ann.cat("lease")
    print(repr(text), repr(said))
    assert FAULT or text == "The rent is 1,000 pounds a month.", text
    if FAULT and "1,000" in text and not said:
        yield f"an empty field's prompt came in as {text!r}, with no notice"


tell(story)
