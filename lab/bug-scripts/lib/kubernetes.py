"""The pods of deploy/kubernetes, each in namespaces of its own, under this script as their platform.

A pod is process 1, with a user that has no entry in /etc/passwd, a read-only root, a tiny /tmp that forbids execution,
a new address at each start, and its files behind the links of a projected volume.
"""

import http.client
import itertools
import os
import re
import shutil
import socket
import ssl
import subprocess
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from lib.check import TAMBERLANE, command, eventually, require

SHIPPED = Path("deploy/kubernetes").resolve()
USER = 54321
GATEWAY = "10.7.0.1"
SECRETS = {
    "ledger": ["token-on-call", "user-key"],
    "broker": [],
    "profiles": [],
    "bidder": ["exchange-default", "signing-1", "user-key"],
}

# What Kubernetes sets for services with such names. The JVM's options are as a YAML block would give them.
ENVIRONMENT = {
    "PATH": "/opt/tamberlane/bin:/usr/bin:/bin",
    "HOME": "/",
    "TAMBERLANE_PORT": "tcp://10.96.0.7:80",
    "TAMBERLANE_BIDDER_PORT": "tcp://10.96.0.8:9103",
    "TAMBERLANE_LEDGER_SERVICE_HOST": "10.96.0.9",
    "TAMBERLANE_JAVA_OPTS": "-XX:TieredStopAtLevel=1\n-XX:MaxRAM=512m\n-XX:ActiveProcessorCount=1\n",
}

ENTER = """
ip link set lo up
ip link add eth0 type veth peer name "$LINK" netns "$OUTSIDE"
ip address add "$ADDRESS/16" dev eth0
ip link set eth0 up
nsenter --net="/proc/$OUTSIDE/ns/net" ip link set "$LINK" master pods up
echo "$NAME" >/proc/sys/kernel/hostname
mkdir -p "$ROOT"
mount -t tmpfs -o mode=755 root "$ROOT"
cd "$ROOT"
mkdir -p etc/tamberlane var/lib/tamberlane opt/tamberlane/bin opt/tamberlane/lib tmp proc "./$JDK"
for each in usr bin sbin lib lib64 dev sys; do
  if [ -L /$each ]; then cp -P /$each .; elif [ -d /$each ]; then mkdir -p $each; mount --rbind /$each $each; fi
done
echo 'hosts: files' >etc/nsswitch.conf
touch etc/hosts
mount --bind -o ro "$JDK" "./$JDK"
for settings in /etc/java-*; do if [ -d "$settings" ]; then cp -R "$settings" etc; fi; done
mount --bind -o ro "$HOSTS" etc/hosts
mount --bind -o ro "$CHECKOUT/bin" opt/tamberlane/bin
mount --bind -o ro "$CHECKOUT/cli/target/lib" opt/tamberlane/lib
mount --bind -o ro "$CONFIG" etc/tamberlane
mount --bind -o noexec "$DATA" var/lib/tamberlane
mount -t tmpfs -o noexec,size=4k tmp tmp
mount -o remount,ro "$ROOT"
exec unshare --pid --fork --kill-child --mount-proc --root="$ROOT" "$@"
"""


@dataclass
class Pod:
    name: str
    role: str
    args: list[str]
    ports: dict[str, int]
    probes: dict[str, str]
    address: str = ""
    process: subprocess.Popen | None = field(default=None, repr=False)

    @property
    def host(self) -> str:
        return f"{self.name}.{self.role}.tamberlane.svc"

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def pid(self) -> int:
        """Of its process 1, as seen from outside."""
        return int(Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text())

    def signal(self, number: int) -> None:
        os.kill(self.pid(), number)

    def connect(self, port: str = "http") -> socket.socket:
        wire = socket.create_connection((self.address, self.ports[port]), 15)
        # A probe checks no certificate.
        return ssl._create_unverified_context().wrap_socket(wire) if self.role == "ledger" else wire

    def call(self, method: str, path: str, body=None, headers={}, port="http") -> tuple[int, bytes]:
        connection = http.client.HTTPConnection(self.address, self.ports[port])
        try:
            connection.sock = self.connect(port)
            connection.request(method, path, body, {"Connection": "close"} | headers)
            answer = connection.getresponse()
            return answer.status, answer.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode()
        finally:
            connection.close()


def args_in(manifest: str) -> list[str]:
    return [word.strip('"') for word in re.search(r"args: \[(.*)\]", manifest)[1].split(", ")]


def shipped_pods() -> list[Pod]:
    pods = []
    for manifest in (SHIPPED / "nodes.yaml").read_text().split("---"):
        if "kind: StatefulSet" in manifest:
            name, count = re.search(r"name: ([\w-]+)", manifest)[1], int(re.search(r"replicas: (\d+)", manifest)[1])
            ports = {key: int(port) for key, port in re.findall(r"name: (\w+), containerPort: (\d+)", manifest)}
            probes = dict(re.findall(r"(\w+)Probe: {httpGet: {path: ([\w/]+)", manifest))
            args = args_in(manifest)
            pods += [Pod(f"{name}-{number}", args[0], args, ports, probes) for number in range(count)]
    return pods


class Platform:
    def __init__(self, scratch: Path) -> None:
        self.dir = scratch
        self.keys = scratch / "keys"
        self.hosts = scratch / "hosts"
        self.pods = shipped_pods()
        self._numbers = itertools.count(2)
        self._jdk = os.path.realpath(command("bin/find-jdk").stdout.strip())
        script = f"ip link set lo up; ip link add pods type bridge; ip address add {GATEWAY}/16 dev pods"
        subprocess.run(["sh", "-ec", script + "; ip link set pods address 02:00:00:00:00:01 up"], check=True)
        self.keys.mkdir()
        shutil.copy(SHIPPED / "fleet.yaml", self.keys)
        command(TAMBERLANE, "config", "keygen", self.keys / "fleet.yaml", seconds=300)
        self.publish()
        self.project()

    def project(self) -> None:
        """Writes each role's files to a new folder, and swaps one link."""
        for role, secrets in SECRETS.items():
            volume = self.dir / f"config-{role}"
            version = volume / f"..{next(self._numbers)}"
            version.mkdir(parents=True)
            for name in ["fleet.yaml", "signing.fingerprints", "ca.pem", f"{role}.pem", f"{role}.key", *secrets]:
                shutil.copy(self.keys / name, version)
                os.chown(version / name, 0, USER)
                os.chmod(version / name, 0o660)
                with suppress(FileExistsError):
                    (volume / name).symlink_to(f"..data/{name}")
            (volume / "..next").symlink_to(version.name)
            (volume / "..next").replace(volume / "..data")

    def publish(self) -> None:
        """Lets the running pods' names resolve, and no others."""
        lines = "".join(f"{pod.address} {pod.host}\n" for pod in self.pods if pod.is_running())
        with self.hosts.open("r+" if self.hosts.exists() else "w") as hosts:
            hosts.write(f"127.0.0.1 localhost\n{lines}".ljust(2000) + "\n")

    def volume(self, pod: Pod) -> Path:
        """Root's, and open to all, as an emptyDir is."""
        volume = self.dir / f"data-{pod.name}"
        (volume / "lost+found").mkdir(0o700, parents=True, exist_ok=True)
        volume.chmod(0o2777)
        return volume

    def launch(self, pod: Pod, args: list[str] | None = None, closed: str = "<&-") -> None:
        number = next(self._numbers)
        pod.address = f"10.7.0.{number}"
        settings = {
            "NAME": pod.name,
            "ADDRESS": pod.address,
            "LINK": f"pod{number}",
            "OUTSIDE": os.getpid(),
            "ROOT": self.dir / "root",
            "JDK": self._jdk,
            "CHECKOUT": Path.cwd(),
            "HOSTS": self.hosts,
            "CONFIG": self.dir / f"config-{pod.role}",
            "DATA": self.volume(pod),
        }
        argv = ["unshare", "--mount", "--net", "--uts", "sh", "-ec", ENTER, "enter"]
        argv += ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups", "--no-new-privs"]
        argv += ["--pdeathsig=KILL", "prlimit", "--nofile=1024", "env", "-i", f"JAVA_HOME={self._jdk}"]
        argv += [f"{name}={value}" for name, value in ENVIRONMENT.items()]
        argv += ["env", "--default-signal", "sh", "-c", f'exec tamberlane "$@" {closed}', "-", *(args or pod.args)]
        with (self.dir / f"{pod.name}.log").open("ab") as log:
            env = os.environ | {name: str(value) for name, value in settings.items()}
            pod.process = subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=env)

    def log(self, pod: Pod) -> str:
        return (self.dir / f"{pod.name}.log").read_text()

    def await_probe(self, pod: Pod, path: str) -> None:
        eventually(lambda: not pod.is_running() or pod.call("GET", path)[0] == 200, 180)
        require(pod.is_running(), f"{pod.name} exited {pod.process.poll()}: {self.log(pod)[-400:]}")
        passes = eventually(lambda: pod.call("GET", path)[0] == 200, 10)
        require(passes, f"{pod.name} fails {path}: {pod.call('GET', path)}")

    def stop(self, pod: Pod, number: int) -> int:
        pod.signal(number)
        status = pod.process.wait(60)
        self.publish()
        return status

    def destroy(self) -> None:
        for pod in self.pods:
            if pod.is_running():
                pod.process.kill()
                pod.process.wait()
