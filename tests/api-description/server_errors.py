"""Takes the place of Schemathesis's `not_a_server_error`, which does not know the one that is the right answer."""

from urllib.parse import parse_qsl, urlsplit

import schemathesis

AS_OF_A_MOMENT = ("/v1/positions", "/v1/assets/{asset}/holders", "/v1/accounts")


@schemathesis.check
def only_a_query_of_the_future_is_a_server_error(context, response, case):
    if response.status_code < 500:
        return
    failure = f"server error {response.status_code}: {response.text}"
    assert response.status_code == 503 and case.path in ("/v1/query", *AS_OF_A_MOMENT), failure
    assert response.json()["error"]["code"] == "unavailable", failure
    key = {"Authorization": response.request.headers["Authorization"]}
    query = case.operation.schema["/v1/query"]["POST"]
    latest = query.Case(body={"accounts": []}, media_type="application/json").call(headers=key).json()
    if case.path == "/v1/query":
        assert int(case.body.get("min_seq") or 0) > int(latest["seq"]), failure
        return
    asked = dict(parse_qsl(urlsplit(response.request.url).query))
    if "date" in asked:
        lookup = case.operation.schema["/v1/transactions/{seq}"]["GET"]
        last = lookup.Case(path_parameters={"seq": latest["seq"]}).call(headers=key).json()
        assert asked["date"] >= last["entry"]["date"], failure
    else:
        assert int(asked.get("at", 0)) > int(latest["seq"]), failure
