"""A commit that began to arrive before the switch, and ends once `verify` has passed and the legacy hub is off, still asks that hub.
It is acknowledged only after 80 s, or after four minutes if the hub's address is silent."""
hub = Legacy(); hub.create("ada/r"); node = Node(hub.url)
def begin(path):
    lines = [("header", {"summary": path}), ("file", {"path": path, "encoding": "base64", "content": base64.b64encode(b"x" * 9000).decode()})]
    body = "".join(json.dumps({"key": k, "value": v}) + "\n" for k, v in lines).encode()
    c = http.client.HTTPConnection(f"127.0.0.1:{node.port}", timeout=15); c.putrequest("POST", "/api/models/ada/r/commit/main")
    for k, v in {"Authorization": "Bearer ada", "Content-Type": "application/x-ndjson", "Content-Length": len(body)}.items(): c.putheader(k, v)
    c.endheaders(); c.send(body[:3000]); time.sleep(1)
    def finish():
        try: c.send(body[3000:]); return c.getresponse().status
        except TimeoutError: return "no answer in 15 s"
    return finish
first, second = begin("a"), begin("b")
assert node.migrate() == 0 and node.says_off()
third = begin("c"); assert first() == 200
stop(hub.p); assert third() == 200
answer = second(); verdict(answer == 200, f"the commit that straddles the switch: {answer}")
