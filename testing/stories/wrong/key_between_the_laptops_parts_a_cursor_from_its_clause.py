"""A clause is moved while a colleague's last key is still between the laptops. His cursor stays behind, and he types on in another clause.

Ben types " at £250" in clause 4. Ann moves it when all but the 0 has reached her laptop. He then types ",000 for each claim".
With CONTROL=1 the 0 reaches her first.

Right result: Ben's cursor goes with the clause, and his figure is whole, at once or when his wording is taken on any card.
Needs: chromium
Fails with: Ben's cursor stayed behind
Known issue: Typing on in a moved clause
"""
from office import *
from screens import *

RENT, INTEREST, CAP, LAW = "The rent is £40,000 a year.", "Interest runs at 4% a year.", "The Landlord's liability is capped.", "English law governs."


def story():
    ann, ben = lease_apart([RENT, INTEREST, CAP, LAW])

    def type_on(keys, words):
        ben.page.type_keys(keys)
        ben.page.wait(lambda: words in ben.cat("lease"))

    def exchange():
        ben.page.wait(lambda: meet(ann, ben) or clauses_of(ann) == clauses_of(ben))

    ben.page.stretch(("is capped", len("is capped")))
    type_on(" at £25" if FAULT else " at £250", "£25." if FAULT else "£250.")
    exchange()
    type_on("0" if FAULT else "", "£250.")
    move(ann, "The Landlord", -1)
    exchange()
    type_on(",000 for each claim", "each claim")
    exchange()
    if strays := [it for it in clauses_of(ben) if "each claim" in it and "liability" not in it]:
        yield f"Ben's cursor stayed behind, and he typed on in {strays}, with {len(marks(ben))} marked"
    use_wordings_of(ben, ben)
    exchange()
    yield from misreadings([RENT, CAP.replace(".", " at £250,000 for each claim."), INTEREST, LAW], ann, ben)


tell(story)
