"""A program that is generated from `/openapi.json` meets content types that it does not list: for `/metrics`, and for the bundled exhibits of a
dossier that has none. With CONTROL=1 it asks for the list of dossiers and for a status.

Promise: 105 (`/openapi.json` describes the API).
Right result: each answer has a content type that is listed for it.
Cause: those two types are written by hand in the description, and nothing compares them with the answers.
"""
import urllib.request
from office import *


def story():
    ann = founder("Ann")

    def get(path):
        request = urllib.request.Request(ann.started["api"] + path, headers={"Authorization": "Bearer " + ann.started["token"]})
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60)

    described = json.load(get("/openapi.json"))["paths"]
    plain = [path for path, it in described.items() if "200" in it.get("get", {}).get("responses", {}) and "{" not in path.replace("{dossier}", "")
             and not any(parameter["required"] for parameter in it["get"].get("parameters", []) if parameter["in"] == "query")]
    assert {"/metrics", "/api/dossiers/{dossier}/bundled-exhibits"} < set(plain)
    for path in plain if FAULT else ["/api/dossiers", "/api/dossiers/{dossier}/status"]:
        listed = [kind.split(";")[0] for kind in described[path]["get"]["responses"]["200"]["content"]]
        sent = get(path.format(dossier="d")).headers.get("Content-Type", "no type").split(";")[0]
        if sent not in listed:
            yield f"{path} answers with {sent}, and is described as {listed}"


tell(story)
