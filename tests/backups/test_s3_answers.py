"""What a backup does with the answers that only Amazon's S3 gives."""

import base64
import hashlib
import http.server
import threading

from harness import deltrie
from harness.s3 import without_aws


def back_up(cluster, head, put):
    """`head` gives a status. `put` is given an upload's headers and bytes, and gives a status and S3's code."""

    class Bucket(http.server.BaseHTTPRequestHandler):
        def do_HEAD(self):
            self.send_error(head())

        def do_PUT(self):
            status, code = put(self.headers, self.rfile.read(int(self.headers["Content-Length"])))
            self.send_response(status)
            self.end_headers()
            self.wfile.write(f"<Error><Code>{code}</Code></Error>".encode())

    with http.server.HTTPServer(("127.0.0.1", 0), Bucket) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        keys = {"AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "key"}
        environment = without_aws() | keys | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.server_port}"}
        done = deltrie("backup", "s3://bucket/path", "--at", cluster[0].address, env=environment)
        server.shutdown()
    return done


def test_an_upload_that_s3_has_timed_out_is_sent_again_and_one_that_it_has_refused_is_not(cluster):
    codes = ["RequestTimeout", "RequestTimeout", "InvalidArgument", "unused"]
    done = back_up(cluster, lambda: 404, lambda *_: (400, codes.pop(0)))
    assert "InvalidArgument" in done.stderr and codes == ["unused"]


def test_a_busy_server_is_asked_more_often_than_one_that_fails(cluster):
    statuses, answers = [429] * 8 + [404], [(503, "SlowDown")] * 8 + [(500, "InternalError")] * 20
    done = back_up(cluster, lambda: statuses.pop(0), lambda *_: answers.pop(0))
    assert "InternalError" in done.stderr and answers and not statuses


def test_an_upload_has_the_checksum_that_object_lock_demands(cluster):
    def put(headers, body):
        is_right = headers["x-amz-checksum-sha256"] == base64.b64encode(hashlib.sha256(body).digest()).decode()
        return 400, "SumIsRight" if is_right else "InvalidRequest"

    assert "SumIsRight" in back_up(cluster, lambda: 404, put).stderr
