"""In a browser that was set to keep no cookies or site data, the editor was a blank page with no word of why.

With CONTROL=1 the browser has its usual settings.

Right result: the editor, or a page that says to allow site data for this address.
Needs: chromium
"""
from office import *
from admitted import Browser


def story():
    ann = founder("Ann")
    if FAULT:
        profile = PLACE / "browser" / "Default"
        profile.mkdir(parents=True)
        (profile / "Preferences").write_text(json.dumps({"profile": {"default_content_setting_values": {"cookies": 2}}}))
    browser = Browser()
    browser.call("Page.navigate", url=f"{ann.started['api']}/#token={ann.started['token']}")
    assert until(lambda: browser.js("document.title == 'Tideline' && document.readyState == 'complete'"), 90), "the page did not load"
    if not until(lambda: browser.text().strip(), 20):
        yield "20 s after it has loaded, the editor's page has no text at all"


tell(story)
