# Kind: wrong answer (a false refusal). Plain use. 0.2 did not have it.
# The legacy hub shows a gated repository's README.md to everyone. Through a gateway, before the switch, a stranger is redirected to a URL that then gets a 403.
# Promises: P10, P25; legacy-rights.md "Before the switch: the legacy hub decides". CONTROL=1: the repository is not gated.
# Cause: hub/src/ticket_rights.rs binds the URL of any file of a gated repository to the right to read all of it.
CONTROL = os.environ.get("CONTROL") == "1"; hub = GitLegacy(*([] if CONTROL else ["--gated", "ada/g"])); hub.create("ada/g"); hub.commit("ada/g", {}, {"README.md": b"the card"})
node = Node(hub.url); assert hub.get("ada/g", "README.md", tok=None) == hub.get("ada/g", "README.md", tok="bob") == (200, b"the card")
got = {who: node.get("ada/g", "README.md", tok=who) for who in (None, "bob")}
say("unfollowed:", call("GET", node.url + "/ada/g/resolve/main/README.md", follow=False)[0])
verdict(all(it == (200, b"the card") for it in got.values()), f"the hub gives strangers the card; the gateway gives {got}")
