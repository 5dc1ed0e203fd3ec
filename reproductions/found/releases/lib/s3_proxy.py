"""An HTTP proxy between the archive's commands and MinIO, which injects faults into single requests."""

import http.server, os, socket, sys, threading

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../archive/lib"))
from minio import *

PROXY_OPTIONS = ["--archive", "s3://backups/prod", "--s3-endpoint", "http://127.0.0.1:9100"]
CONFLICT_BODY = b"<Error><Code>ConditionalRequestConflict</Code><Message>A conflicting operation occurred.</Message></Error>"


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    """server.select_fault(method, path) returns None or the name of a fault."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def forward_request(self):
        request_body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        fault = self.server.select_fault(self.command, self.path)
        status, headers, body = 409, [], CONFLICT_BODY
        if fault != "conflict":
            connection = http.client.HTTPConnection("127.0.0.1", 9000, timeout=30)
            connection.request(self.command, self.path, request_body, dict(self.headers))
            response = connection.getresponse()
            status, headers, body = response.status, response.getheaders(), response.read()
            connection.close()
        if fault == "conflict_after_write":
            status, headers, body = 409, [], CONFLICT_BODY
        if fault != "close_before_headers":
            self.send_response_only(status)
            for name, value in headers:
                if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                    self.send_header(name, value)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body[: {"close_after_headers": 0, "close_within_body": len(body) // 2}.get(fault, len(body))])
        if fault and fault.startswith("close"):
            self.close_connection = True
            self.connection.shutdown(socket.SHUT_WR)

    do_GET = do_PUT = do_DELETE = do_HEAD = forward_request


def start_proxy():
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 9100), ProxyHandler)
    server.handle_error = lambda *_: None
    server.select_fault = lambda method, path: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server
