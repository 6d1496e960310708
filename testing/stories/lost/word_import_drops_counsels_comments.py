"""A fixed bug. It was this: a Word file comes back from the other side's counsel with a comment and a tracked change. After its import the comment's words are nowhere,
and the proposed figure reads as agreed text, written by whoever imported it. Only a passing notice says where the two were.

Right result: the text is as it was agreed, the comment is on its words, and the proposal is a suggestion on its own. Both give counsel's name as the file's claim.
Needs: chromium
"""
import io, zipfile

from office import *
from clients import ask
from browser import Page, run_of, word_file

REMARK, BY = "Our client cannot accept a personal guarantee.", 'w:author="Opposing Counsel" w:date="2025-03-04T10:00:00Z"'
SCHEMAS = "http://schemas.openxmlformats.org"


def marked_up():
    change = f'<w:del w:id="1" {BY}><w:r><w:delText>400</w:delText></w:r></w:del><w:ins w:id="2" {BY}>{run_of("975")}</w:ins>'
    comment = f'<w:commentRangeStart w:id="0"/>{run_of("The director guarantees it.")}<w:commentRangeEnd w:id="0"/><w:r><w:commentReference w:id="0"/></w:r>'
    plain = zipfile.ZipFile(io.BytesIO(word_file(f"<w:p>{run_of('The rent is ')}{change}{run_of(' pounds.')}</w:p>", f"<w:p>{comment}</w:p>")))
    kind = "application/vnd.openxmlformats-officedocument.wordprocessingml.comments+xml"
    added = {
        "</Types>": f'<Override PartName="/word/comments.xml" ContentType="{kind}"/>',
        '<Relationship Id="r1" Type="%s/officeDocument/2006/relationships/numbering"' % SCHEMAS:
        f'<Relationship Id="r2" Type="{SCHEMAS}/officeDocument/2006/relationships/comments" Target="comments.xml"/>',
    }
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as file:
        for name in plain.namelist():
            xml = plain.read(name).decode()
            for place, more in added.items():
                xml = xml.replace(place, more + place)
            file.writestr(name, xml)
        comments = f'<w:comment w:id="0" {BY}><w:p>{run_of(REMARK)}</w:p></w:comment>'
        file.writestr("word/comments.xml", f'<w:comments xmlns:w="{SCHEMAS}/wordprocessingml/2006/main">{comments}</w:comments>')
    return buffer.getvalue()


def story():
    ann = founder("Ann")
    Page().bring_in(ann, "lease.docx", marked_up())
    text, threads = ann.cat("lease"), {it["quote"]: [(said["text"], said["claimed_author"]) for said in it["remarks"]] for it in ask(ann, "comments")}
    proposals = [(it["at"], it["was"], it["insert"], it["claimed_author"]) for it in ask(ann, "suggestions")["listed"]]
    assert "The director guarantees it." in text
    if threads != {"The director guarantees it.": [(REMARK, "Opposing Counsel")]}:
        yield f"counsel's comment is not on its words: {threads}"
    if "The rent is 400 pounds." not in text or proposals != [(len("The rent is "), "400", "975", "Opposing Counsel")]:
        yield f"counsel's proposal is not shown as one: {text!r}, {proposals}"


tell(story)
