"""Reads the pages of the web view and presses their buttons, for the `web-` cases."""

from urllib.parse import urlencode

from draft_lib import *

CONTROL = os.environ.get("CONTROL") == "1"
BRANCH, BRANCH_IN_URL = "release/1.56", "release%2F1.56"
QUEUE_POLICY = 'queue = true\n[check.test]\nby = "ci"\n'


def web_cluster(tmp, search_nodes=0):
    use_few_cores()
    return Cluster(tmp, replicas=1, caches=1, flags=("--git-gateways", "0", "--search-nodes", str(search_nodes)))


def words(markup):
    return " ".join(html.unescape(re.sub(r"<[^>]*>", " ", markup)).split())


class Page:
    """A page as this person gets it, after any redirects. `text` leaves out the frame that all pages have."""

    def __init__(self, person, address):
        for _ in range(5):
            reply = person.cluster.ask(person.node, address, token=person.token)
            if reply.status // 100 != 3:
                break
            address = reply.headers["Location"]
        self.person, self.address, self.status, self.html = person, address, reply.status, reply.body.decode(errors="replace")
        self.title, self.text = words(self.part("title")), words(self.part("main"))

    def part(self, tag, of_class=None):
        """The markup inside the first such element."""
        has_class = rf'[^>]*class="[^"]*\b{of_class}\b' if of_class else ""
        found = re.search(rf"(?s)<{tag}\b{has_class}[^>]*>(.*?)</{tag}>", self.html)
        return found[1] if found else ""

    def box(self):
        """The text of the box that tells what a draft needs."""
        need(self.part("section", "status"), f"{self.address} has no status box: {self.status} {self.text:.200}")
        return words(self.part("section", "status"))

    def buttons(self):
        """{action: markup} of the buttons in that box that can be pressed."""
        self.box()
        found = re.finditer(r'<button\b[^>]*\bvalue="(\w+)"[^>]*>.*?</button>', self.part("section", "status"))
        return {button[1]: button[0] for button in found if not re.search(r"\sdisabled\b", button[0])}

    def press(self, action):
        """Sends what the page's script sends, and gives the status and the text of the answer."""
        address = re.search(r'data-act="([^"]*)"', self.html)[1]
        form = urlencode({"action": action, "retry_id": os.urandom(8).hex()}).encode()
        reply = self.person.cluster.ask(self.person.node, address, form, token=self.person.token)
        return reply.status, words(reply.body.decode().split("<main>")[-1])


def purge(cluster, path, at):
    cluster.cli("purge", path, "--at", str(at), "--reason", "A leaked key")
    until(lambda: cluster.http(cluster.caches[0], f"/v1/file/{at}/{path}").status == 410, f"{path} to be refused")


def land_on_branch(cluster, base, files):
    body = {"change_id": os.urandom(8).hex(), "branch": BRANCH, "base": base, "message": "A fix", "changes": changes(files)}
    return Person(cluster).must("POST", "/v1/land", body)["seq"]


def lines(**edits):
    """A file of 20 lines. `l3="x"` replaces the third."""
    return "".join(edits.get(f"l{number}", f"line {number}") + "\n" for number in range(1, 21))


def queue_entry(person, id):
    return next((entry for entry in person.must("GET", "/v1/queue")["entries"] if entry["id"] == id), None)


def candidate_of(person, id):
    return until(lambda: (queue_entry(person, id) or {}).get("candidate"), f"a candidate of {id}")


def enqueue(author, ci, id, files):
    """Saves a draft in app/, which has `QUEUE_POLICY`, and leaves it in the queue, waiting for a run. Gives its version."""
    version = author.save(id, files)
    ci.do(id, "check", name="test", at=version, passed=True)
    author.cluster.land({f"app/beside-{id}": "1\n"}, override="The trunk moves on")
    author.do(id, "submit", wait=True)
    candidate_of(author, id)
    return version


def who_says_ready(person, id):
    """The places that call the only draft ready to land."""
    listing = person.cli("draft", "list", code=0)[1]
    said = {
        "its page": "Ready to land" in Page(person, f"/draft/{id}").box(),
        "`draft list`": re.search(r"(?<!not )\bready\b", listing),
        "`draft show`": "needs nothing more" in person.cli("draft", "show", id, code=0)[1],
    }
    return [place for place, is_ready in said.items() if is_ready]
