"""A leader must be replaced while the first of two name servers is down, and every host name still resolves."""

import signal
import socket
import struct
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.processes import require, run_command, run_in_child, send_signal, start_process

NAME_SERVER_ADDRESSES = ["127.0.53.1", "127.0.53.2"]
ADDRESS_RECORD_TYPE = 1
COMMIT_TIMEOUT = 60


class NamedCluster(LoopbackCluster):
    """Its configuration has host names, as in the manual."""

    host_addresses: dict[str, str] = {}

    def create_namespace(self, node):
        super().create_namespace(node)
        self.host_addresses[f"{node}.test"] = self.addresses[node]
        self.addresses[node] = f"{node}.test"


def serve_names(name_socket, host_addresses):
    while True:
        query, peer = name_socket.recvfrom(512)
        labels, offset = [], 12
        while query[offset]:
            labels.append(query[offset + 1 : offset + 1 + query[offset]].decode())
            offset += 1 + query[offset]
        address = host_addresses.get(".".join(labels))
        answer = b""
        if address and struct.unpack_from("!H", query, offset + 1)[0] == ADDRESS_RECORD_TYPE:
            answer = struct.pack("!HHHIH", 0xC00C, ADDRESS_RECORD_TYPE, 1, 3600, 4) + socket.inet_aton(
                address
            )
        header = query[:2] + struct.pack("!5H", 0x8580 if address else 0x8583, 1, bool(answer), 0, 0)
        name_socket.sendto(header + query[12 : offset + 5] + answer, peer)


def start_name_servers(directory, host_addresses):
    """Returns the process id and the socket of each. The resolver changes only in the scenario's mount namespace."""
    name_servers = []
    for address in NAME_SERVER_ADDRESSES:
        name_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        name_socket.bind((address, 53))
        name_servers.append((start_process(serve_names, name_socket, host_addresses), name_socket))
    resolver_path = directory / "resolv.conf"
    resolver_path.write_text("".join(f"nameserver {address}\n" for address in NAME_SERVER_ADDRESSES))
    run_command("mount", "--bind", resolver_path, "/etc/resolv.conf")
    return name_servers


def find_leader(cluster):
    """Reads the logs, since `logmerge status` has to resolve the names too."""
    logs = {server: cluster.read_log(server) for server in cluster.servers}
    leaders = [server for server, log in logs.items() if log.rfind("became the") > log.rfind("stopped being")]
    require(len(leaders) == 1, f"leaders={leaders}")
    return leaders[0]


def test_failover_with_dead_name_server(binary, directory, is_control):
    cluster = NamedCluster(binary, directory, mount_count=1)
    name_servers = start_name_servers(directory, cluster.host_addresses)
    cluster.start_and_mount(*cluster.nodes)
    cluster.wait_for_health()
    mount_point = cluster.get_mount_point(0)
    write_synced_file(mount_point / "before", b"1")

    if not is_control:
        # Its socket stays bound in this process, so queries get no answer, as from a host that is down.
        send_signal(name_servers[0][0], signal.SIGKILL)
    start_time = time.monotonic()
    require(socket.gethostbyname("store-0.test") == cluster.host_addresses["store-0.test"], "wrong address")
    print(f"a host name resolves in {time.monotonic() - start_time:.1f} s")
    cluster.kill_nodes([find_leader(cluster)])
    exit_status = run_in_child(
        lambda: write_synced_file(mount_point / "after", bytes(200000)), COMMIT_TIMEOUT
    )
    print("expected: two of three servers elect a leader, and fsync returns (exit_status=0)")
    print(f"actual:   exit_status={exit_status} within timeout={COMMIT_TIMEOUT} s")
    return exit_status != 0


run_scenario(test_failover_with_dead_name_server, timeout=200)
