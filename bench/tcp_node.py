"""One end of a plain TCP copy: `tcp_node.py send|receive SENDER_ADDRESS PATH`.

Prints "ready". A receiver then waits for a line on stdin, and prints "done" on completion.
"""

import shutil
import socket
import sys
import threading

PORT = 7421
BUFFER_BYTES = 1 << 20


def send_file(connection: socket.socket, path: str) -> None:
    with connection, open(path, "rb") as file:
        connection.sendfile(file)


def run_sender(address: str, path: str) -> None:
    with socket.create_server((address, PORT)) as listener:
        print("ready", flush=True)
        while True:
            threading.Thread(target=send_file, args=(listener.accept()[0], path)).start()


def run_receiver(address: str, path: str) -> None:
    print("ready", flush=True)
    sys.stdin.readline()
    with socket.create_connection((address, PORT)) as connection, open(path, "xb") as file:
        shutil.copyfileobj(connection.makefile("rb"), file, BUFFER_BYTES)
    print("done", flush=True)
    sys.stdin.read()  # Stays alive, so that its resource usage can be read.


if __name__ == "__main__":
    {"send": run_sender, "receive": run_receiver}[sys.argv[1]](*sys.argv[2:])
