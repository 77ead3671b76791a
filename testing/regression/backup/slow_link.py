"""TCP proxies on loopback that share one bandwidth limit."""

import socket
import threading
import time

CHUNK_SIZE = 16384
BYTES_PER_SECOND = 300_000
LINK_LOCK = threading.Lock()


def forward_bytes(source, target):
    try:
        while chunk := source.recv(CHUNK_SIZE):
            with LINK_LOCK:
                time.sleep(len(chunk) / BYTES_PER_SECOND)
            target.sendall(chunk)
        target.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass
    source.close()


def accept_connections(listener, target_port):
    while True:
        client = listener.accept()[0]
        try:
            server = socket.create_connection(("127.0.0.1", target_port))
        except OSError:
            client.close()
            continue
        for sockets in ((client, server), (server, client)):
            threading.Thread(target=forward_bytes, args=sockets, daemon=True).start()


def start_slow_proxy(target_port):
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=accept_connections, args=(listener, target_port), daemon=True).start()
    return listener.getsockname()[1]


def limit_outgoing_raft_links(federation, replica_id, replica_ids):
    """Routes the Raft connections of replica_id through slow proxies. Returns the previous node.toml."""
    path = federation.get_node_directory(replica_id) / "node.toml"
    config = path.read_text()
    dial_lines = [
        f'dial.raft.{peer_id} = "127.0.0.1:{start_slow_proxy(federation.get_port(peer_id) - 1)}"\n'
        for peer_id in replica_ids
        if peer_id != replica_id
    ]
    path.write_text("".join(dial_lines) + config)
    return config
