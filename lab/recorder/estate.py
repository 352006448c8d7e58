"""The processes under test, and the ways to strike them. All of it runs in a network namespace of its own."""
import collections
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import time
import tomllib

from wire import now, send

ADMIN_TOKEN = "laboratory-operator-token-0123456789"
LEGACY_PORT = 7000
USERS = ["ada", "bob", "quinn"]  # each one's token is their name
SETTINGS = {"TESSERA_LEGACY_TOKEN": "operator", "TESSERA_RESUME_INTERVAL": "1MiB", "TESSERA_MIGRATION_LEASE": "3s", "TESSERA_CACHE_MEMORY": "32MiB",
            "TESSERA_GC_INTERVAL": "0s", "TESSERA_GC_MAX_DELETE": "unlimited", "TOKIO_WORKER_THREADS": "4", "RUST_BACKTRACE": "0"}
DISK_SERVERS, REPAIR_AFTER = 6, 3  # the second in seconds
DISK_KEYS = {"TESSERA_DISK_KEY": "laboratory-disk-key-0123456789abcdef", "TESSERA_DISK_DELETE_KEY": "laboratory-disk-delete-key-0123456789"}


class Stuck(Exception):
    pass


def until(what, condition, seconds=120, pause=.05):
    deadline = now() + seconds
    while not condition():
        if now() > deadline:
            raise Stuck(f"{what}: not within {seconds} s")
        time.sleep(pause)


def alive(pid):
    try:
        with open(f"/proc/{pid}/stat") as stat:
            return stat.read().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


class Estate:
    """Each process has a group id of its own, by which the firewall knows its packets."""

    def __init__(self, options, folder, git):
        binaries, embedded, self.has_disks = options.binaries, options.embedded, options.disks
        self.tessera, self.lab, self.folder, self.embedded = f"{binaries}/tessera", f"{binaries}/tessera-lab", folder, embedded
        self.legacy, self.cluster = f"http://127.0.0.1:{LEGACY_PORT}", f"{folder}/cluster"
        self.hub_for_nodes = self.legacy  # or a proxy in front of it
        self.env, self.own_env = {**os.environ, **SETTINGS, "TESSERA_ADMIN_TOKEN": ADMIN_TOKEN, "TESSERA_CREATE_STORE": "true"}, collections.defaultdict(dict)
        if self.has_disks:  # with a mark each minute, a disk is mostly not known to have gone back
            self.env |= {**DISK_KEYS, "TESSERA_REPAIR_AFTER": f"{REPAIR_AFTER}s", "TESSERA_DISK_SCRUB_INTERVAL": "20s",
                         "TESSERA_DISK_MARK_INTERVAL": "2s" if options.seed % 2 else "60s"}
        self.store_flags = []  # for the embedded store
        self.others = {}  # an act's own processes, each with its command and the URL that shows it ready
        self.s3_port_offset = None  # from each gateway's port, if the nodes are to speak S3
        self.nodes, self.pids, self.groups, self.down = ["node-0", "node-1", "node-2"], {}, {}, set()
        self.legacy_flags = ["--commit-delay", "40ms", "--page-size", "50", *(w for u in USERS for w in ("--user", f"{u}:{u}"))] + ["--git"] * git
        os.makedirs(f"{self.cluster}/logs")

    def up(self, *flags):
        if self.embedded:
            self.gateways, self.admins = ([f"http://127.0.0.1:{port + 2 * i}" for i in range(3)] for port in (7010, 7011))
            self.store = ["--data", f"{self.folder}/store", *self.store_flags]
        else:
            objects = ["--objects", "disks", "--disks", str(DISK_SERVERS)] if self.has_disks else ["--osd-gib", "4"]
            described = json.loads(self.lab_cluster("up", "--json", *self.legacy_of_nodes(), *objects, *flags))
            self.gateways, self.admins = described["gateways"], described["admin_urls"]
            self.store = ["--config", f"{self.cluster}/run/node-0.toml"]
            self.pids.update({p["name"]: os.getpgid(p["pid"]) for p in described["processes"]})
        for node in self.nodes if self.s3_port_offset else []:
            self.own_env[node]["TESSERA_S3_LISTEN"] = f"127.0.0.1:{self.port(node) + self.s3_port_offset}"
        for name in self.named("etcd") + self.named("disk") + self.nodes:  # started again, to give each its group id
            self.kill(name)
            if not self.embedded and name in ("node-0", "etcd-1"):
                self.copy_disk(name)
            self.start(name)

    def legacy_of_nodes(self):
        return ["--legacy", self.hub_for_nodes] if self.hub_for_nodes else []

    def use(self, binaries):
        """Whatever is started from now on is of this build."""
        self.tessera, self.env["TESSERA_BINARIES"] = f"{binaries}/tessera", binaries

    def settings(self, node="node-0"):
        with open(f"{self.cluster}/run/{node}.toml", "rb") as file:
            return tomllib.load(file)

    def named(self, role):
        return sorted(name for name in self.pids if name.startswith(role))

    def group(self, name):
        return self.groups.setdefault(name, 61000 + len(self.groups))

    def lab_cluster(self, *words, env=(), **more):
        done = subprocess.run([self.lab, "cluster", *words, "--dir", self.cluster], env={**self.env, **dict(env)}, capture_output=True, text=True, timeout=300, **more)
        if done.returncode:
            raise Stuck(f"cluster {' '.join(words)}: {done.stderr[-500:]}")
        return done.stdout

    def spawn(self, name, command, ready):
        with open(f"{self.cluster}/logs/{name}.log", "ab") as log:
            process = subprocess.Popen(command, env={**self.env, **self.own_env[name]}, stdout=log, stderr=log, group=self.group(name), start_new_session=True)
        self.pids[name] = process.pid
        until(f"{name} starts", lambda: process.poll() is not None or send("GET", ready).status == 200)
        if process.poll() is not None:
            raise Stuck(f"{name} ended with {process.returncode} as it started")

    def serve(self, name, port, *flags):
        self.spawn(name, [self.tessera, "serve", "--name", name, "--listen", f"127.0.0.1:{port}", "--admin-listen", f"127.0.0.1:{port + 1}",
                          *self.legacy_of_nodes(), *flags], f"http://127.0.0.1:{port}/health/ready")

    def serve_disk(self, name, machine, folder, port, env=()):
        """A disk server that the cluster's plan does not have. It is not waited for."""
        command = [self.tessera, "disk", "serve", "--machine", machine, "--listen", f"127.0.0.1:{port}", "--disk", folder, *self.store]
        with open(f"{self.cluster}/logs/{name}.log", "ab") as log:
            self.pids[name] = subprocess.Popen(command, env={**self.env, **dict(env)}, stdout=log, stderr=log, start_new_session=True).pid

    def disk_port(self, name):
        with open(f"/proc/{self.pids[name]}/cmdline") as words:
            return int(re.search(r"--listen\0[\d.]+:(\d+)", words.read())[1])

    def start(self, name, *flags):
        if name in self.others:
            self.spawn(name, *self.others[name])
        elif name == "legacy":
            self.spawn(name, [self.lab, "legacy-hub", "--listen", f"127.0.0.1:{LEGACY_PORT}", "--data", f"{self.folder}/legacy", "--operator-token", "operator",
                              *self.legacy_flags, *flags], self.legacy + "/api/models")
        elif self.embedded:
            self.serve(name, self.port(name), *self.store)
        else:
            self.lab_cluster("start", name, env=self.own_env[name], group=self.group(name))
            self.pids[name] = next(os.getpgid(p["pid"]) for p in json.loads(self.lab_cluster("status", "--json"))["processes"] if p["name"] == name)
        self.down.discard(name)

    def port(self, node):
        return int(self.gateways[self.nodes.index(node)].rpartition(":")[2])

    def send_signal(self, name, number):
        """To the whole process group, so that an etcd member's guard shares its fate."""
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.pids[name], number)

    def kill(self, name, number=signal.SIGKILL):
        self.down.add(name)
        if self.pids.get(name):
            self.send_signal(name, number)
            until(f"{name} ends on signal {number}", lambda: not alive(self.pids[name]))
            time.sleep(.1)

    def ended_by_itself(self):
        return [name for name in self.nodes + self.named("etcd") + self.named("disk") if name not in self.down and not alive(self.pids[name])]

    def metric(self, node, name):
        found = re.search(rf"^{name} (\S+)", send("GET", self.admins[self.nodes.index(node)] + "/metrics").body.decode(), re.M)
        return float(found[1]) if found else 0

    # Disks. The process is down.

    def empty_disk(self, name):
        subprocess.run(["find", f"{self.cluster}/{name}", "-mindepth", "1", "-delete"], check=True)  # it may be a mount point

    def copy_disk(self, name):
        shutil.rmtree(f"{self.folder}/old-{name}", ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", f"{self.cluster}/{name}", f"{self.folder}/old-{name}"], check=True)

    def old_disk(self, name):
        shutil.rmtree(f"{self.cluster}/{name}")
        subprocess.run(["cp", "-a", f"{self.folder}/old-{name}", f"{self.cluster}/{name}"], check=True)

    # The network.

    @contextlib.contextmanager
    def firewall(self, name, rules):
        table = "cut_" + name.replace("-", "_")
        script = f"table inet {table} {{\n chain out {{\n type filter hook output priority 0;\n" + "".join(f"{rule} drop\n" for rule in rules) + "}\n}\n"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
        try:
            yield
        finally:
            subprocess.run(["nft", "delete", "table", "inet", table], check=True)

    def cut(self, name, how):
        """Clients still reach a node that is cut off, and nodes a member that is cut from its peers: that is where stale answers come from."""
        own = f"meta skgid {self.group(name)}"
        if name in self.nodes:
            port, others = self.port(name), ", ".join(str(self.group(n)) for n in self.nodes if n != name)
            rules = {"all": [f"{own} tcp sport != {{ {port}, {port + 1} }}", f"{own} meta l4proto udp", f"meta skgid {{ {others} }} tcp dport {port}"],
                     "legacy": [f"{own} tcp dport {LEGACY_PORT}"],
                     "engines": [f"{own} tcp sport != {{ {port}, {port + 1} }} tcp dport != {LEGACY_PORT}"]}
        elif name in self.named("disk"):
            port = self.disk_port(name)
            rules = {"all": [own, f"tcp dport {port}"], "replies": [f"tcp sport {port}"], "metadata": [f"{own} tcp sport != {port}"]}
        else:
            with open(self.store[1]) as settings:
                client = int(re.findall(r":(\d+)", re.search("groups = .*", settings.read())[0])[self.named("etcd").index(name)])
            peer = client + 1
            rules = {"all": [own, f"tcp dport {{ {client}, {peer} }}"], "peers": [f"{own} tcp sport != {client}", f"tcp dport {peer}"], "replies": [f"tcp sport {client}"]}
        return self.firewall(name, rules[how])

    def cut_from_cell(self, nodes):
        """The nodes reach everything but the S3 gateways and the disk servers."""
        ports = {port for node in self.nodes for port in re.findall(r"//[\d.]+:(\d+)", str(self.settings(node)["cells"]))}
        ports |= {str(self.disk_port(name)) for name in self.named("disk")}
        return self.firewall("cell", [f"meta skgid {self.group(node)} tcp dport {{ {', '.join(ports)} }}" for node in nodes])

    @contextlib.contextmanager
    def frozen(self, name):
        self.send_signal(name, signal.SIGSTOP)
        try:
            yield
        finally:
            self.send_signal(name, signal.SIGCONT)
