"""A device's keys must be usable only with a real Secret Service, and a locked one must mean waiting, not a restore.

Steps:
1. An existing admin converts its running device, which has the root key and an unused token. New devices join.
2. The admin's daemon starts while the keychain is locked, and the keychain is then unlocked.
3. The keychain is lost. The backup of the storage key restores it, and later stores the keys plain without a keychain.

Promises: O8. Expected: no file has a secret in step 1. The token, which a restore would end, works after step 2.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import deployment
import lib
from steps import run_command

BUS_CONFIGURATION = """<busconfig><listen>unix:path={path}</listen><policy context="default">
<allow send_destination="*"/><allow receive_sender="*"/><allow own="*"/></policy></busconfig>"""


class Keychain:
    """GNOME Keyring on a private bus, which activates no service and so shows no prompt."""

    def __init__(self, directory):
        self.home = Path(directory, "keychain")
        self.home.mkdir(mode=0o700)
        configuration = Path(directory, "bus.conf")
        configuration.write_text(BUS_CONFIGURATION.format(path=f"{directory}/bus"))
        os.environ["DBUS_SESSION_BUS_ADDRESS"] = f"unix:path={directory}/bus"
        self.bus = subprocess.Popen(["dbus-daemon", "--nofork", f"--config-file={configuration}"])
        assert lib.wait(Path(directory, "bus").exists, 30)
        self.service = None

    def start(self, is_unlocked):
        self.stop()
        environment = {name: os.environ[name] for name in ("PATH", "DBUS_SESSION_BUS_ADDRESS")}
        environment |= {"HOME": str(self.home), "XDG_RUNTIME_DIR": str(self.home)}
        command = ["gnome-keyring-daemon", "--foreground", "--components=secrets", *["--unlock"] * is_unlocked]
        self.service = subprocess.Popen(command, env=environment, stdin=subprocess.PIPE)
        self.service.stdin.write(b"password")
        self.service.stdin.close()
        assert lib.wait(self.is_serving, 30)

    def is_serving(self):
        command = "dbus-send --print-reply --dest=org.freedesktop.secrets /org/freedesktop/secrets/aliases/default"
        arguments = ["org.freedesktop.DBus.Properties.GetAll", "string:org.freedesktop.Secret.Collection"]
        return subprocess.run([*command.split(), *arguments], capture_output=True).returncode == 0

    def stop(self):
        if self.service:
            self.service.kill()
            self.service.wait()
            self.service = None


def read_secrets(node):
    identity = Path(node.data, "identity").read_bytes()
    root_key = bytes.fromhex(Path(node.data, "root.key").read_text().strip().rsplit("-", 1)[1])
    return [identity[33:65], identity[65:97], root_key[1:33]]


def list_files_with_secrets(node, secrets):
    patterns = [*secrets, *(secret.hex().encode() for secret in secrets)]
    paths = [path for path in Path(node.data).rglob("*") if path.is_file()]
    return sorted(path.name for path in paths if any(pattern in path.read_bytes() for pattern in patterns))


def expect_wait(world, node, expected_text):
    node.stop()
    node.proc = subprocess.Popen(node.command("daemon"))
    is_reported = lib.wait(lambda: expected_text in node.cli("status")[2], 60)
    world.expect(is_reported and node.proc.poll() is None, f"the daemon waits: {expected_text}", node.cli("status"))


def expect_ready(world, node, claim):
    assert lib.wait(lambda: node.state() == "ready", 90), claim
    status = node.get("status")
    world.expect(status["device_id"] == node.device_id and not status["warnings"], claim, status["warnings"])


def check_keychain(world, keychain):
    ana, ben, _ = world.group(["ana", "ben", "cy"])
    secrets, file_id = read_secrets(ana), ben.share()
    world.expect(list_files_with_secrets(ana, secrets) == ["identity", "root.key"], "the search finds plain keys")
    exit_code, _, stderr = ana.cli("keys", "protect")
    world.expect(exit_code == 1 and "unavailable" in stderr, "without a keychain, the conversion fails", stderr)
    token = run_command(ana, "invite", "dee", "--admin")["token"]

    keychain.start(is_unlocked=True)
    world.expect(run_command(ana, "keys", "protect") == {"key_storage": "keychain"}, "the conversion succeeds")
    world.expect(not list_files_with_secrets(ana, secrets), "no file has a secret")
    backup_path = f"{world.dir}/storage-key.txt"
    run_command(ana, "keys", "backup", "--output", backup_path)

    keychain.start(is_unlocked=False)
    identity = Path(ana.data, "identity").read_bytes()
    expect_wait(world, ana, "locked or unavailable")
    keychain.start(is_unlocked=True)
    expect_ready(world, ana, "the device starts once the keychain is unlocked")
    world.expect(Path(ana.data, "identity").read_bytes() == identity, "the identity is unchanged")
    world.expect(not lib.err(ana.fetch(file_id)), "it opens an earlier file")

    dee = lib.Node(world, "dee", "dee", 2)
    dee.ns = ben.ns
    del os.environ["REELSWARM_KEY_STORAGE"]
    result = dee.cli("join", token, "--site", "london", "--listen", f"{ben.ip}:26001")
    world.expect(result[0] == 0, "the token from before the conversion admits an admin, with the root key", result)
    world.expect(run_command(dee, "keys", "status") == {"key_storage": "keychain"}, "a new device uses the keychain")
    exit_code, _, stderr = dee.cli("keys", "restore", backup_path)
    world.expect(exit_code == 1 and "another device" in stderr, "another device's storage key is refused", stderr)
    enrolled = deployment.add_machine(world, "eve", deployment.invite_members(ana, ["eve"], 1)["eve"])
    deployment.start_daemon(enrolled)
    deployment.expect_joined(enrolled)
    world.expect(run_command(enrolled, "keys", "status") == {"key_storage": "keychain"}, "so does an enrolled one")

    keychain.stop()
    shutil.rmtree(keychain.home / ".local")
    keychain.start(is_unlocked=True)
    expect_wait(world, ana, "keys restore")
    run_command(ana, "keys", "restore", backup_path)
    expect_ready(world, ana, "the device starts with the restored storage key")

    keychain.stop()
    expect_wait(world, ana, "locked or unavailable")
    run_command(ana, "keys", "unprotect", "--storage-key", backup_path)
    expect_ready(world, ana, "the device starts without a keychain")
    world.expect(read_secrets(ana) == secrets, "the keys are those of the beginning")


def run_scenario(world):
    keychain = Keychain(world.dir)
    try:
        check_keychain(world, keychain)
    finally:
        keychain.stop()
        keychain.bus.kill()


lib.run(run_scenario, sys.argv[1])
