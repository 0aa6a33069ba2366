"""Runs real daemons in private network and mount namespaces, and records every request, reply and fault. Needs root."""

import ctypes
import glob
import hashlib
import http.client
import itertools
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

MB = 1 << 20
# The devices of a run must not write to the keychain of whoever starts it.
os.environ["REELSWARM_KEY_STORAGE"] = "file"


def sh(command, stdin=None):
    subprocess.run(command, shell=True, check=True, input=stdin, text=True)


def sha(path):
    with open(path, "rb") as f:
        return hashlib.file_digest(f, "sha256").hexdigest()


def wait(predicate, limit, step=0.25):
    """Returns the seconds until `predicate` held, or None."""
    start = time.monotonic()
    while True:
        if predicate():
            return max(0.01, round(time.monotonic() - start, 2))
        if time.monotonic() - start > limit:
            return None
        time.sleep(step)


def err(reply):
    return reply.get("error", {}).get("kind") if isinstance(reply.get("error"), dict) else None


def parallel(function, items):
    items = list(items)
    with ThreadPoolExecutor(max(1, len(items))) as pool:
        return list(pool.map(function, items))


class Node:
    def __init__(self, world, name, member, index):
        self.w, self.name, self.member, self.ip = world, name, member, f"10.77.{index}.2"
        self.home = f"{world.dir}/{name}"
        self.data, self.out = self.home + "/d", self.home + "/out"
        self.proc, self.paused = None, False

    def api(self, method, route, limit=60, **params):
        call = self.w.log("call", node=self.name, method=method, route=route, params=params)
        connection = http.client.HTTPConnection("localhost")
        isolated = False
        try:
            connection.sock = socket.socket(socket.AF_UNIX)
            connection.sock.settimeout(limit)
            connection.sock.connect(self.data + "/api.sock")
            if method == "GET":
                query = {k: str(v).lower() if isinstance(v, bool) else v for k, v in params.items()}
                connection.request("GET", f"/v1/{route}?" + urllib.parse.urlencode(query))
            else:
                connection.request("POST", "/v1/" + route, json.dumps(params), {"Content-Type": "application/json"})
            response = connection.getresponse()
            isolated = bool(response.getheader("reelswarm-isolated"))
            reply = json.loads(response.read()) or {}
        except (OSError, http.client.HTTPException, ValueError) as error:
            reply = {"error": {"kind": "no_reply", "message": repr(error)}}
        finally:
            connection.close()
        brief = reply
        if route == "files" and "files" in reply:
            brief = {
                "names": [f["name"] for f in reply["files"]],
                "sha": hashlib.sha256(json.dumps(reply).encode()).hexdigest(),
            }
        self.w.log("reply", call=call, node=self.name, isolated=isolated, reply=brief)
        return reply

    def get(self, route, **params):
        return self.api("GET", route, **params)

    def post(self, route, **params):
        return self.api("POST", route, **params)

    def command(self, *args, data_directory=None):
        data_directory = data_directory or self.data
        return ["nsenter", "--net=" + self.ns, self.w.binary, "--data-dir", data_directory, *map(str, args)]

    def cli(self, *args, limit=90, **options):
        call = self.w.log(
            "cli", node=self.name, args=[str(a)[:160] for a in args if not str(a).startswith("reelswarm-invite")]
        )
        try:
            r = subprocess.run(
                self.command(*args, **options), capture_output=True, text=True, timeout=limit, stdin=subprocess.DEVNULL
            )
            result = r.returncode, r.stdout.strip(), r.stderr.strip()
        except subprocess.TimeoutExpired:
            result = None, "", "still running at the driver's limit"
        self.w.log("cli_reply", call=call, result=result)
        return result

    def configure(self, **settings):
        self.settings.update(settings)
        with open(self.data + "/config.toml", "w") as f:
            for key, value in self.settings.items():
                f.write(f"{key} = {value}\n" if key in ("port", "networks", "gateway") else f'{key} = "{value}"\n')

    def start(self, ready=True):
        self.w.log("start", node=self.name)
        with open(f"{self.w.logs}/{self.name}.log", "a") as log:
            self.proc = subprocess.Popen(self.command("daemon"), stdout=log, stderr=log, stdin=subprocess.DEVNULL)
        return wait(lambda: self.state() == "ready" if ready else self.state(), 40, 0.05)

    def state(self):
        return self.get("status", limit=5).get("state")

    def kill(self, sig=signal.SIGKILL, fault=True):
        proc, self.proc = self.proc, None
        if proc:
            if proc.poll() is not None:
                self.w.log("crash", node=self.name, code=proc.returncode)
            elif fault:
                self.w.fault("kill" if sig == signal.SIGKILL else "stop", self)
            proc.send_signal(sig)
            proc.send_signal(signal.SIGCONT)
            proc.wait()
            self.paused = False

    def stop(self):
        self.kill(signal.SIGTERM)

    def pause(self):
        self.w.fault("pause", self)
        self.paused = True
        self.proc.send_signal(signal.SIGSTOP)

    def resume(self):
        self.proc.send_signal(signal.SIGCONT)
        self.paused = False
        self.w.log("resume", node=self.name)

    def destroy(self):
        self.w.fault("destroy", self)
        self.kill(fault=False)
        shutil.rmtree(self.data)

    def has_copy(self, file_id):
        """Whether the copy on disk ends with a commit marker. Its size says nothing: copies are preallocated."""
        try:
            with open(f"{self.data}/store/{file_id}.copy", "rb") as f:
                f.seek(-21, os.SEEK_END)
                return f.read(5) == bytes([1, 0, 0, 0, 2])
        except OSError:
            return False

    def hash_copy(self, file_id):
        """Covers all the ciphertext of a file of up to 16 MiB."""
        try:
            with open(f"{self.data}/store/{file_id}.copy", "rb") as f:
                return hashlib.sha256(f.read(16384 + self.w.files[file_id]["size"])).hexdigest()
        except OSError:
            return None

    def has_entry(self, name):
        try:
            with open(self.data + "/entries.redb", "rb") as f:
                return name.encode() in f.read()
        except OSError:
            return False

    def ids(self, route="files"):
        return {f["file_id"] for f in self.get(route).get("files", [])}

    def share(self, size=200_000, saved=30, source=None, **params):
        path = source or self.w.source(size)
        digest, size = sha(path), os.path.getsize(path)
        began = self.w.now()
        self.last = self.post("share", path=path, **params)
        file_id = self.last.get("file_id")
        if file_id:
            self.w.files[file_id] = {"name": os.path.basename(path), "size": size, "sha": digest, "member": self.member}
            self.w.log("shared", node=self.name, file=file_id, began=began, **self.w.files[file_id])
            if saved:
                self.wait_saved(file_id, saved)
        return file_id

    def wait_saved(self, file_id, limit):
        reply = self.get("share", file=file_id, should_wait=True, timeout_seconds=limit, limit=limit + 30)
        if reply.get("state") == "saved" and file_id not in self.w.saved:
            nodes = list(self.w.nodes)
            copies = [n.name for n in nodes if n.has_copy(file_id)]
            name = self.w.files[file_id]["name"]
            entries = sorted({n.member for n in nodes if n.member != self.member and n.has_entry(name)})
            self.w.log(
                "saved",
                node=self.name,
                file=file_id,
                copies=copies,
                entries=entries,
                hashes=sorted({n.hash_copy(file_id) for n in nodes if n.name in copies} - {None}),
            )
            self.w.saved.append(file_id)
        return reply

    def fetch(self, file_id, timeout=20, path=None, keep=False, existing=False, must=False, route="fetch"):
        path = path or f"{self.out}/o{next(self.w.counter)}"
        if existing:
            with open(path, "w") as f:
                f.write("mine")
        began = self.w.now()
        extra = {"timeout_seconds": timeout} if route == "fetch" else {}
        reply = self.post(route, file=file_id, path=path, limit=timeout + 40, **extra)
        found = sha(path) if os.path.exists(path) else None
        self.w.log(
            "output",
            node=self.name,
            file=file_id,
            began=began,
            error=err(reply),
            found=found,
            existing=existing,
            must=must,
        )
        if found and not keep:
            os.unlink(path)
        return reply

    def usage(self):
        try:
            pid = self.proc.pid
            status = dict(line.split(":", 1) for line in open(f"/proc/{pid}/status"))
            return {
                "rss_mb": int(status["VmRSS"].split()[0]) // 1024,
                "threads": int(status["Threads"]),
                "fds": len(os.listdir(f"/proc/{pid}/fd")),
                "db_kb": os.stat(self.data + "/entries.redb").st_blocks // 2,
                "store_kb": sum(os.stat(p).st_blocks // 2 for p in glob.glob(self.data + "/store/*")),
            }
        except (OSError, AttributeError, KeyError):
            return {}

    def free_mb(self):
        return round(shutil.disk_usage(self.home).free / MB, 1)


class World:
    def __init__(self, binary, record_to=None):
        libc = ctypes.CDLL(None, use_errno=True)
        if libc.unshare(0x40000000 | 0x20000):  # CLONE_NEWNET | CLONE_NEWNS: everything vanishes with this process
            raise OSError(ctypes.get_errno(), "unshare needs root")
        sh("mount --make-rprivate / && ip link set lo up && echo 1 > /proc/sys/net/ipv4/ip_forward")
        sh("nft -f -", "table ip t {\n chain f {\n type filter hook forward priority 0;\n }\n}\n")
        self.dir = tempfile.mkdtemp()
        self.logs = record_to or self.dir
        os.makedirs(self.logs, exist_ok=True)
        self.history = open(self.logs + "/history.jsonl", "w")
        self.binary, self.nodes, self.files, self.saved, self.mounts = os.path.abspath(binary), [], {}, [], []
        self.counter, self.lock, self.t0 = itertools.count(1), threading.Lock(), time.monotonic()
        self.settings, self.failures = {}, []
        threading.Thread(target=self.sample, daemon=True).start()

    def now(self):
        return round(time.monotonic() - self.t0, 4)

    def log(self, kind, **fields):
        with self.lock:
            number = next(self.counter)
            self.history.write(json.dumps(dict(n=number, t=self.now(), kind=kind, **fields)) + "\n")
        return number

    def say(self, *words):
        text = " ".join(map(str, words))
        self.log("note", text=text)
        print(f"[{self.now():6.1f}] {text}", flush=True)

    def expect(self, holds, claim, *detail):
        self.log("expect", holds=bool(holds), claim=claim, detail=str(detail), load=os.getloadavg()[0])
        self.say("ok   " if holds else f"FAULT (load {os.getloadavg()[0]:.1f})", claim, "|" if detail else "", *detail)
        if not holds:
            self.failures.append(claim)

    def fault(self, what, node=None, **fields):
        self.log("fault", what=what, node=node and node.name, **fields)

    def sample(self):
        while True:
            time.sleep(3)
            self.log("usage", load=os.getloadavg()[0], nodes={n.name: n.usage() for n in list(self.nodes) if n.proc})

    def source(self, size):
        path = f"{self.dir}/cut-{os.urandom(6).hex()}.mov"
        with open(path, "wb") as f:
            f.write(os.urandom(size))
        return path

    def create_machine(self, name, member, volume_mb=None):
        """Returns a node without a device, which the caller appends to `nodes`."""
        index = len(self.nodes) + 1
        node = Node(self, name, member, index)
        os.mkdir(node.home)
        if volume_mb:
            sh(f"mount -t tmpfs -o size={volume_mb}m tmpfs {node.home}")
            self.mounts.append(node.home)
        os.mkdir(node.out)
        node.ns = f"{self.dir}/{name}.ns"
        sh(f"touch {node.ns} && unshare -n sh -c 'mount --bind /proc/self/ns/net {node.ns}'")
        self.mounts.append(node.ns)
        sh(
            f"nsenter --net={node.ns} ip -b -",
            f"link add e type veth peer name v{index} netns {os.getpid()}\n"
            f"addr add {node.ip}/24 dev e\nlink set dev e up\nlink set lo up\nroute add default via 10.77.{index}.1\n",
        )
        sh("ip -b -", f"addr add 10.77.{index}.1/24 dev v{index}\nlink set v{index} up\n")
        return node

    def add(
        self,
        name,
        device_of=None,
        inviter=None,
        admin=False,
        volume_mb=None,
        site="london",
        finds_address=False,
        prepare=None,
        **settings,
    ):
        """With `finds_address`, the device gets no `listen`. `prepare` gets the node before its `init` or `join`."""
        node = self.create_machine(name, device_of.member if device_of else name, volume_mb)
        if prepare:
            prepare(node)
        place = ["--site", site] + ([] if finds_address else ["--listen", f"{node.ip}:26000"])
        began = self.now()
        if not self.nodes:
            result = node.cli("init", "--group", "g", "--name", name, *place)
        else:
            invitee = "device" if device_of else {"admin" if admin else "member": {"name": name}}
            result = node.cli(
                "join", (device_of or inviter or self.nodes[0]).post("invite", invitee=invitee)["token"], *place
            )
        assert result[0] == 0, result
        self.log("joined", node=name, member=node.member, began=began)
        with open(node.data + "/config.toml", "rb") as f:
            node.settings = {**tomllib.load(f), **self.settings, **settings}
        node.configure()
        self.nodes.append(node)
        assert node.start(), f"{name} did not become ready"
        node.device_id = node.get("status")["device_id"]
        return node

    def group(self, names, **settings):
        self.settings.update(settings)
        nodes = [self.add(name) for name in names]
        self.converge()
        return nodes

    def live(self):
        return [n for n in self.nodes if n.proc and not n.paused and not getattr(n, "removed", False)]

    def holders(self, file_id):
        return [n for n in self.nodes if n.has_copy(file_id)]

    def cut(self, side, one_way=False):
        self.fault("partition", side=[n.name for n in side], one_way=one_way)
        ips = "{" + ",".join(n.ip for n in side) + "}"
        sh(
            "nft -f -",
            f"add rule ip t f ip saddr {ips} ip daddr != {ips} drop\n"
            + ("" if one_way else f"add rule ip t f ip daddr {ips} ip saddr != {ips} drop\n"),
        )

    def heal(self):
        sh("nft flush chain ip t f")
        self.log("heal")

    def converge(self, nodes=None, after_heal=False, limit=90):
        nodes = nodes or self.live()

        def same():
            states = {(s.get("state"), s.get("index_digest")) for s in (n.get("status") for n in nodes)}
            return (
                len(states) == 1
                and states.pop()[0] == "ready"
                and len({json.dumps(n.get("files")) for n in nodes}) == 1
            )

        seconds = wait(same, limit)
        self.log("converged", seconds=seconds, after_heal=after_heal, load=os.getloadavg()[0])
        return seconds

    def close(self):
        for node in self.nodes:
            node.kill(fault=False)
        self.log("end")
        self.history.flush()
        for mount in reversed(self.mounts):
            subprocess.run(["umount", "-l", mount])
        shutil.rmtree(self.dir, ignore_errors=True)


def run(scenario, binary, record_to=None):
    """Exits 1 if an expectation failed, 2 if the set-up failed."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    world = World(binary, record_to)
    try:
        scenario(world)
        code = 1 if world.failures else 0
    except BaseException:
        traceback.print_exc()
        code = 2
    world.close()
    sys.stdout.flush()
    os._exit(code)
