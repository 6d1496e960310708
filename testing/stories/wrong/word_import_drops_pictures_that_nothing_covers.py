"""A Word report has five small photographs with the text wrapped round them, eight paragraphs apart. Only one is imported.
Of two that are aligned left and right on one line, one is imported. Nothing touches any of them, and b38d5bc3 brings in all.
The notice speaks of "a picture", and advises a screenshot.

Promise: 57 (a Word import keeps pictures).
Cause: web/src/import/docx-shapes.ts `mayOverlap` is true for any two floats that hang on different paragraphs, or that use
`wp:align`, whose start is NaN; docx-covers.ts takes 12,000 characters, about four pages, for one page.
Right result: pictures that nothing covers come in.
"""
from office import *
from browser import *
import zlib,struct
D="http://schemas.openxmlformats.org/drawingml/2006"; REL="http://schemas.openxmlformats.org/officeDocument/2006/relationships"
def png():
    c=lambda k,d: struct.pack(">I",len(d))+k+d+struct.pack(">I",zlib.crc32(k+d))
    return b"\x89PNG\r\n\x1a\n"+c(b"IHDR",struct.pack(">IIBBBBB",40,40,8,2,0,0,0))+c(b"IDAT",zlib.compress((b"\0"+b"\xff\0\0"*40)*40))+c(b"IEND",b"")
SZ='cx="914400" cy="914400"'
def G(extra="",blip=""): return f'<a:graphic xmlns:a="{D}/main"><a:graphicData uri="{D}/picture"><pic:pic xmlns:pic="{D}/picture"><pic:nvPicPr><pic:cNvPr id="1" name="P"/><pic:cNvPicPr/></pic:nvPicPr><pic:blipFill><a:blip xmlns:r="{REL}" r:embed="pic">{blip}</a:blip><a:stretch><a:fillRect/></a:stretch></pic:blipFill><pic:spPr><a:xfrm><a:off x="0" y="0"/><a:ext {SZ}/></a:xfrm><a:prstGeom prst="rect"/>{extra}</pic:spPr></pic:pic></a:graphicData></a:graphic>'
def inline(**k): return f'<w:r><w:drawing><wp:inline xmlns:wp="{D}/wordprocessingDrawing"><wp:extent {SZ}/><wp:docPr id="1" name="P"/>{G(**k)}</wp:inline></w:drawing></w:r>'
def anchor(z,wrap='<wp:wrapSquare wrapText="bothSides"/>',h='<wp:posOffset>0</wp:posOffset>',hf="column",vf="paragraph",behind=0):
    return f'<w:r><w:drawing><wp:anchor xmlns:wp="{D}/wordprocessingDrawing" simplePos="0" relativeHeight="{z}" behindDoc="{behind}" locked="0" layoutInCell="1" allowOverlap="1"><wp:simplePos x="0" y="0"/><wp:positionH relativeFrom="{hf}">{h}</wp:positionH><wp:positionV relativeFrom="{vf}"><wp:posOffset>0</wp:posOffset></wp:positionV><wp:extent {SZ}/>{wrap}<wp:docPr id="{z}" name="P"/>{G()}</wp:anchor></w:drawing></w:r>'
P=lambda x:f"<w:p>{x}</w:p>"
T=P(run_of("The harbour board met in March and heard the auditors, who had come a long way. "*4))
def docx(body):
    out=io.BytesIO()
    with zipfile.ZipFile(io.BytesIO(word_file(body))) as a, zipfile.ZipFile(out,"w") as b:
        for n in a.namelist():
            x=a.read(n).decode().replace("</Types>",'<Default Extension="png" ContentType="image/png"/></Types>')
            if n.startswith("word/_rels"): x=x.replace("</Relationships>",f'<Relationship Id="pic" Type="{REL}/image" Target="media/image1.png"/></Relationships>')
            b.writestr(n,x)
        b.writestr("word/media/image1.png",png())
    return out.getvalue()


def story():
    ann, page = founder("Ann"), Page()
    place = anchor if FAULT else lambda *_, **__: inline()
    files = {
        "report": "".join(P(place(z) + run_of("Photo")) + T * 8 for z in range(1, 6)),
        "pair": P(place(1, h="<wp:align>left</wp:align>") + place(2, h="<wp:align>right</wp:align>")) + T,
    }
    for name, body in files.items():
        print(page.bring_in(ann, name + ".docx", docx(body)))
        came = sum(it["name"].startswith(name) for it in ann.ask("exhibits", "d")["exhibits"])
        if came < body.count("<w:drawing>"):
            yield f"only {came} of the {name}'s {body.count('<w:drawing>')} pictures came in"


tell(story)
