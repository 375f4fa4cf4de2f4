"""What a backup does with the answers that only Amazon's S3 gives."""

import http.server
import threading

from harness import deltrie
from harness.s3 import without_aws


def test_an_upload_that_s3_has_timed_out_is_sent_again_and_one_that_it_has_refused_is_not(cluster):
    codes = ["RequestTimeout", "RequestTimeout", "InvalidArgument", "unused"]

    class Bucket(http.server.BaseHTTPRequestHandler):
        def do_HEAD(self):
            self.send_error(404)

        def do_PUT(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(400)
            self.end_headers()
            self.wfile.write(f"<Error><Code>{codes.pop(0)}</Code></Error>".encode())

    with http.server.HTTPServer(("127.0.0.1", 0), Bucket) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        keys = {"AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "key"}
        environment = without_aws() | keys | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.server_port}"}
        done = deltrie("backup", "s3://bucket/path", "--at", cluster[0].address, env=environment)
        server.shutdown()
    assert "InvalidArgument" in done.stderr and codes == ["unused"]
