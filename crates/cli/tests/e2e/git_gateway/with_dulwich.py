"""One step of a test in libraries.rs, done with dulwich."""

import os
import sys

from dulwich import porcelain

step, folder, argument = sys.argv[1:]
login = {"username": "me", "password": os.environ["TRUNKLINE_TOKEN"]}

if step.endswith("clone"):
    porcelain.clone(argument, folder, depth=1 if step == "shallow-clone" else None, **login).close()
elif step == "push":
    porcelain.add(folder, [os.path.abspath(os.path.join(folder, argument))])
    porcelain.commit(folder, message=b"Edit")
    result = porcelain.push(folder, "origin", "refs/heads/main", **login)
    sys.exit(result.ref_status[b"refs/heads/main"])
elif step == "pull":
    porcelain.pull(folder, "origin", fast_forward=False, **login)
else:
    result = porcelain.fetch(folder, "origin", **login)
    porcelain.reset(folder, "hard", result.refs[b"refs/heads/main"])
