"""Takes the place of Schemathesis's `not_a_server_error`, which does not know the one that is the right answer."""

import schemathesis


@schemathesis.check
def only_a_query_of_the_future_is_a_server_error(context, response, case):
    if response.status_code < 500:
        return
    failure = f"server error {response.status_code}: {response.text}"
    assert (case.path, response.status_code) == ("/v1/query", 503), failure
    assert response.json()["error"]["code"] == "unavailable", failure
    key = {"Authorization": response.request.headers["Authorization"]}
    latest = case.operation.Case(body={"accounts": []}, media_type="application/json").call(headers=key).json()
    assert int(case.body.get("min_seq") or 0) > int(latest["seq"]), failure
