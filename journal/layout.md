# The layout

**Decision.** Everything that a person can ask is a function of the `tideline` crate, which knows nothing of HTTP. `tideline-api` gives each a route. A typed facade covers the common work.

## The problem

Plans, previews, moves and imports were the bodies of about ninety HTTP handlers, in a crate of 19,700 lines. A program that embedded a peer had either to call the router or to go down to `tideline-node`, where it
signed raw operations with `.with(id, |open| open.sign(…)).await??`, and got none of the checks that an act makes: a damaged copy, a barred admin, a stale preview.

## Options

| | For | Against |
|---|---|---|
| A facade that calls the router in its own process, as the command line does | Nothing moves | Acts stay in the HTTP crate, and every embedder links a web server and the editor |
| A crate for acts below the rest | Acts would build by themselves | A plan names people, quotes excluded passages and looks things up, and fails with a `Problem`, whose conversions need the node. Most of the crate would have followed it down. Judged from the imports, and not built. |
| **All the subjects in one library, and only routes above it** | One line divides them: whether it needs HTTP. The facade and the routes share every check. | Each request has a route of a dozen lines that only passes its arguments on |

## How it was moved

Nine sets of fixes were being written in the same files, so a branch would have conflicted for hours. The handlers were regular enough for a script to part each into a function and a route, and the script was run
again on the latest code until the fixes had landed. Eight that stream, or answer with no body, were parted by hand. The editor's types are generated from the API's description, and showed that no route had changed.

A view used to be turned into JSON on its dossier's own queue. The library now returns a value, so the route hands that to a blocking thread: on a worker of the runtime, megabytes of JSON would hold up saves.

## What is left

- `Problem` is still one type below the facade, whose errors are sorted from its `Kind`. `Conflict` covers several causes.
- Requests still name dossiers and people by text. Only the facade has typed ids.
- Merging is a folder of the core, `dossier/merge`, and not a crate: `Author` calls its recorder, and `Dossier` holds its index. Disputes over formats stay beside the index that they read, and the diff is in `tideline`.
