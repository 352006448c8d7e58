"""During a rolling upgrade, huggingface_hub sends its packs to this release, and the balancer sends its shard to a node of version 0.1, which knows nothing of this
release's grants. The upload fails, and nothing is lost. The control is the same call again with every request sent to this release, which succeeds."""
NEW, BIN = BIN, os.environ.get("TESSERA_0_1", BIN + "-0.1")                           # a folder with the `tessera` of version 0.1
old = Node(); BIN = NEW; new = Node(); new.create("ada/m", ADMIN); shards = []
def uploads(takes_shards):
    def balance(method, target, headers, body):
        is_shard = target.endswith("/shards"); headers = {name: value for name, value in headers.items() if name.lower() != "transfer-encoding"}
        status, reply, headers = call(method, (takes_shards if is_shard else new).url + target, body or None, headers=headers, follow=False)
        if is_shard: shards.append((status, reply[:120]))
        return status, dict(headers), reply
    program = "import huggingface_hub as h, os; h.upload_file(path_or_fileobj=os.environ['FILE'], path_in_repo='w.bin', repo_id='ada/m')"
    env = dict(os.environ, HF_ENDPOINT=serve(balance), HF_HOME=TMP + "/hf", HF_TOKEN=ADMIN, FILE=TMP + "/w.bin")
    return subprocess.run([os.environ["TESSERA_TOOLS"] + "/huggingface-hub-1.8.0/bin/python", "-c", program], env=env, capture_output=True).returncode == 0
with open(TMP + "/w.bin", "wb") as f: f.write(rnd(11_000_000, 1))
across = uploads(old); assert uploads(new), "control"
verdict(across, f"version 0.1 answered the shard with {shards[0]}")
